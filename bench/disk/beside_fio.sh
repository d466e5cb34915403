#!/bin/sh
# Reads ranges through the disk tier, and then as many at once with fio from the same file. It needs fio.
# Usage: beside_fio.sh DIR SIZE RANGE_KIB RANGES READERS [options of rangewell-bench-disk]
set -eu
folder=$1 size=$2 range=$3 ranges=$4 readers=$5
shift 5
trap 'rm -f "$folder/rangewell.disk"' EXIT
"$(dirname "$0")/../../build/bin/rangewell-bench-disk" "$folder" --size "$size" --range "${range}KiB" \
  --ranges "$ranges" --readers "$readers" --seconds 5 "$@"
# The log's last few percent are unwritten, and would be read from no drive.
fio --name=ranges --filename="$folder/rangewell.disk" --size=95% --readonly --rw=randread --bs="${range}k" \
  --blockalign=4k --norandommap --direct=1 --ioengine=io_uring --iodepth=$((ranges * readers)) \
  --time_based --runtime=5 --output-format=terse | awk -F';' '{ print "fio read_mb_per_s", $7 * 1.024 / 1000 }'

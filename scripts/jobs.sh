#!/usr/bin/env bash
# jobs.sh [MIB]: prints how many jobs can run at once: one a core, if each can have MIB of memory. The
# default suits a compiler.
set -eu
kib=$(awk '/^MemAvailable:/ { print $2 }' /proc/meminfo)
for file in /sys/fs/cgroup/memory.max /sys/fs/cgroup/memory/memory.limit_in_bytes; do
  limit=$(cat "$file" 2>/dev/null || true)
  if [[ $limit =~ ^[0-9]+$ ]] && ((limit / 1024 < kib)); then kib=$((limit / 1024)); fi
done
jobs=$((kib / (${1:-1536} * 1024)))
cores=$(nproc)
echo $((jobs < 1 ? 1 : jobs < cores ? jobs : cores))

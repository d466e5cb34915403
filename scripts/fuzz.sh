#!/usr/bin/env bash
# Gives each fuzz target of build-fuzz/ RUNS inputs, over JOBS processes. Usage: fuzz.sh RUNS JOBS [TARGET...]
# What a target has learnt stays in build-fuzz/corpus/, and its logs and any failing input in build-fuzz/logs/.
set -euo pipefail
cd "$(dirname "$0")/.."
runs=$1
jobs=$2
shift 2
(($#)) || set -- $(basename -s .cc tests/fuzz/*_fuzz.cc)

# Recording a stack for every allocation halves the speed. Run a failing input by itself to see them.
export ASAN_OPTIONS=malloc_context_size=0:quarantine_size_mb=16

failed=0
for target; do
  logs=build-fuzz/logs/$target
  rm -rf "$logs"
  mkdir -p "$logs" "build-fuzz/corpus/$target"
  SECONDS=0
  if (cd "$logs" && "../../bin/$target" -runs=$(((runs + jobs - 1) / jobs)) -jobs="$jobs" -workers="$jobs" \
    -max_len=256 "../../corpus/$target" >/dev/null 2>&1); then
    awk -v name="$target" -v seconds=$SECONDS '$2 == "DONE" { inputs += substr($1, 2); if ($4 > edges) edges = $4 }
      END { printf "%s: %d inputs, %d edges covered, %d s\n", name, inputs, edges, seconds }' "$logs"/*.log
  else
    echo "$target: FAILED, see $logs"
    failed=1
  fi
done
exit $failed

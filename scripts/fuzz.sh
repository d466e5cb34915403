#!/usr/bin/env bash
# Gives each fuzz target of build-fuzz/ RUNS inputs, JOBS targets at a time. Usage: fuzz.sh RUNS JOBS [TARGET...]
# What a target has learnt stays in build-fuzz/corpus/, and its log and any failing input in build-fuzz/logs/.
set -euo pipefail
cd "$(dirname "$0")/.."
export runs=$1
jobs=$2
shift 2
(($#)) || set -- $(basename -s .cc tests/fuzz/*_fuzz.cc)

fuzz() {
  local log=build-fuzz/logs/$1.log
  mkdir -p build-fuzz/logs "build-fuzz/corpus/$1"
  if "build-fuzz/bin/$1" -runs="$runs" -max_len=256 -artifact_prefix="build-fuzz/logs/$1-" \
    "build-fuzz/corpus/$1" >"$log" 2>&1; then
    echo "$1: $(grep -o 'DONE.*ft: [0-9]*' "$log" | tr -s ' \t' ' '), $(tail -n 1 "$log")"
  else
    echo "$1: FAILED, see $log"
    return 1
  fi
}
export -f fuzz
printf '%s\n' "$@" | xargs -P "$jobs" -n 1 bash -c 'fuzz "$0"'

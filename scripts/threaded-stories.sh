#!/usr/bin/env bash
# threaded-stories.sh JOBS: runs the simulator's stories that start a thread under TSan, which can find nothing in the
# others. The release build says which they are, in a twentieth of the time. GTEST_FILTER narrows the choice.
set -euo pipefail
cd "$(dirname "$0")/.."
jobs=$1
scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT

# The simulator has a clock of its own, so the timeouts are there only to end a hang.
if ! seq 0 $((jobs - 1)) | GTEST_TOTAL_SHARDS=$jobs xargs -P "$jobs" -I {} sh -c \
  'GTEST_SHARD_INDEX=$1 timeout 3000 env LD_PRELOAD=build/bin/no_threads.so build/bin/sim_stories >"$2/$1"' _ {} "$scratch"; then
  grep -ahv '^\[ *\(RUN\|OK\|THREAD\) *\]' "$scratch"/*
  echo "Stories failed in the release build, with every thread refused." >&2
  exit 1
fi

# They are dealt into groups, the longest first, so that all groups take about as long.
groups=$(awk '/^\[ RUN / { threaded = 0 } /^\[  THREAD / { threaded = 1 }
              /^\[ +OK / && threaded { print substr($(NF - 1), 2), $4 }' "$scratch"/* | sort -rn |
  awk '{ groups[NR % 97] = groups[NR % 97] ":" $2 } END { for (i in groups) print substr(groups[i], 2) }')
if [ -z "$groups" ]; then
  echo "No story was seen to start a thread." >&2
  exit 1
fi
echo "$(tr : '\n' <<<"$groups" | wc -l) of $(cat "$scratch"/* | grep -ac '^\[ RUN ') stories start a thread."
scripts/sanitized.sh tsan xargs -P "$jobs" -I {} \
  timeout --verbose 3000 build-tsan/bin/sim_stories --gtest_brief=1 --gtest_filter={} <<<"$groups"

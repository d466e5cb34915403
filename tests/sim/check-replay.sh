#!/usr/bin/env bash
# A seed must do exactly the same in every process, whatever ran before it there, and whether or not it is
# narrated. This fails if the system comes to depend on an address, a real clock or a salted hash.
set -euo pipefail
sim=$1

trace() { "$sim" "$@" | grep '^trace '; }
same() { [[ -n $1 && $1 == "$2" ]] || { echo "the same seeds ran differently: $1, $2"; exit 1; }; }

same "$(trace --seeds 12 --jobs 1)" "$(trace --seeds 12 --jobs 3)"
same "$(trace --first 7 --seeds 1)" "$(trace --replay 7)"
[[ $(trace --first 7 --seeds 1) != "$(trace --first 8 --seeds 1)" ]]

#!/usr/bin/env bash
# Prints the C++ files that `make tidy-new` checks: all but those in scripts/old-sources.txt. It needs no history.
# A file has only moved, and stays old, if it has the name of a listed file that is gone.
set -euo pipefail
cd "$(dirname "$0")/.."

declare -A listed moved
while read -r path; do
  if [ -e "$path" ]; then listed[$path]=1; else moved[${path##*/}]=1; fi
done < <(grep '^[^#]' scripts/old-sources.txt)

git ls-files --cached --others --exclude-standard '*.h' '*.cc' | while read -r path; do
  if [[ -e $path && ! ${listed[$path]:-} && ! ${moved[${path##*/}]:-} ]]; then echo "$path"; fi
done

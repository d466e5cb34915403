#!/usr/bin/env bash
# tidy-new.sh JOBS: runs clang-tidy on the C++ files that scripts/old-sources.txt lacks. It needs no history.
# A file has only moved, and stays old, if it has the name of a listed file that is gone.
set -euo pipefail
cd "$(dirname "$0")/.."

declare -A listed moved new
while read -r path; do
  if [ -e "$path" ]; then listed[$path]=1; else moved[${path##*/}]=1; fi
done < <(grep '^[^#]' scripts/old-sources.txt)

# packaging/ is for another C library than that of build/.
sources=$(git ls-files --cached --others --exclude-standard '*.h' '*.cc' ':!packaging')
for path in $sources; do
  if [[ -e $path && ! ${listed[$path]:-} && ! ${moved[${path##*/}]:-} ]]; then new[$path]=1; fi
done

# A header is checked with the source file of its name, if that is new too, and otherwise by itself.
files=() headers='^$'
for path in "${!new[@]}"; do
  if [[ $path == *.h && ${new[${path%.h}.cc]:-} ]]; then headers+="|/$path\$"; else files+=("$path"); fi
done
echo "Checking ${#files[@]} files: ${files[*]}"
echo "${files[@]}" | xargs -r -n 1 -P "$1" .venv/bin/python scripts/cached_tidy.py "$headers"

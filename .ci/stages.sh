# How .ci/run starts, places, times and reports its stages. The caller sets `shares` and `needs`.

# With arguments, only those stages run, and what they need.
declare -A needs chosen
choose() {
  local name
  for name; do
    [[ -v needs[$name] ]] || { echo "There is no stage $name. There are:" $(printf '%s\n' "${!needs[@]}" | sort) >&2; exit 2; }
    chosen[$name]=1
    choose ${needs[$name]}
  done
}
choose "$@"

logs=$PWD/build-ci
rm -rf "$logs"
mkdir "$logs" || exit
# A shared disk can hold up a sync for a minute, which stops every test's ledger. So they go in memory, if it has room.
scratch=/dev/shm
(($(df --output=avail -m $scratch | tail -n 1) >= 48 * 1024)) || scratch=${TMPDIR:-/tmp}
scratch=$(mktemp -d -p "$scratch" ci.XXXX) || exit
chmod 755 "$scratch"
trap 'rm -rf "$scratch"' EXIT

# Side by side, the stages need 3 GiB a core.
width=${JOBS:-$(scripts/jobs.sh 3072)}
mapfile -t cores < <(
  awk '/^Cpus_allowed_list/ { gsub(",", "\n", $2); print $2 }' /proc/self/status |
    while IFS=- read -r first last; do seq "$first" "${last:-$first}"; done | head -n "$width"
)

side_by_side() { ((${#cores[@]} >= 16)); }

# beside COMMAND...: goes on without waiting, if the machine is large enough.
beside() {
  if side_by_side; then "$@" & else "$@"; fi
}

# placed all|shared|SHARE COMMAND...: a `shared` stage may use every core, but has jobs for only a third, to save memory.
placed() {
  local place=$1 first end cores_per_worker
  shift
  if ! side_by_side || [ "$place" = all ]; then
    "$@"
  elif [ "$place" = shared ]; then
    JOBS=$((${#cores[@]} / 3)) "$@"
  else
    read -r first end cores_per_worker <<<"${shares[$place]}"
    first=$((first * ${#cores[@]} / 32)) end=$((end * ${#cores[@]} / 32))
    local count=$((end - first))
    JOBS=$count TEST_JOBS=$((count / cores_per_worker)) ENGINE_JOBS=$((count / cores_per_worker)) \
      taskset -c "$(IFS=,; echo "${cores[*]:first:count}")" "$@"
  fi
}

clock() { printf '%d:%02d' $(($1 / 60)) $(($1 % 60)); }
row() { printf '%-20s %-8s %6s %6s %10s %7s\n' "$@"; }
# The seconds for which a virtual machine's host has kept its processors from it. Tests with deadlines fail by that.
stolen() { awk -v tick="$(getconf CLK_TCK)" '/^cpu / { print int($9 / tick) }' /proc/stat; }

# stage NAME PLACE COMMAND...: waits for the stages that it needs, and runs if they passed.
stage() {
  local need
  [[ ! ${chosen[*]:-} || ${chosen[$1]:-} ]] || return 0
  for need in ${needs[$1]:-}; do
    until [ -e "$logs/$need.ended" ]; do sleep 1; done
  done
  passed ${needs[$1]:-} && run_stage "$@"
  touch "$logs/$1.ended"
  passed "$1"
}

# A stage counts as failed until it has passed.
run_stage() {
  local name=$1 place=$2 began=$SECONDS result=FAILED TIMEFORMAT='%0U + %0S' processor stolen_before
  stolen_before=$(stolen)
  shift 2
  echo "[$(clock $began)] $name: $*" | tee "$logs/$name.log"
  # An engine distrusts a model if the folders above it change, so stages share no temporary folder.
  mkdir -m 1777 "$scratch/$name"
  # Bash has what runs in the background ignore Ctrl-C, which some tests send.
  processor=$({
    time placed "$place" env --default-signal=INT,QUIT TMPDIR="$scratch/$name" "$@" \
      </dev/null &>>"$logs/$name.log"
  } 2>&1) && touch "$logs/$name.passed" && result=passed
  rm -rf "${scratch:?}/$name"
  row "$name" $result "$(clock $began)" "$(clock $((SECONDS - began)))" "$(clock $((processor)))" \
    "$(clock $(($(stolen) - stolen_before)))" >>"$logs/times"
  echo "[$(clock $SECONDS)] $name: $result"
}

passed() {
  local name
  for name; do [ -e "$logs/$name.passed" ] || return; done
}

# culprits LOG: what pytest, GoogleTest, CTest, a sanitizer or a compiler names as failed, or else its last lines.
culprits() {
  local lines
  lines=$(grep -aE '^(FAILED|ERROR):? |^\[  FAILED  \] .* ms\)$|^\s+[0-9]+ - \S+ \(|^SUMMARY: |: error: ' "$1") ||
    lines=$(tail -n 5 "$1")
  awk '!seen[$0]++ && ++n <= 12 { print "  " substr($0, 1, 200) } END { if (n > 12) print "  and " n - 12 " more" }' <<<"$lines"
}

# Waits for every stage. Shows the totals of those that passed, the whole output of the others, and the times.
# What failed comes last and in short, since often only the end of the output is kept.
finish() {
  local log name failed=()
  wait
  for log in "$logs"/*.log; do
    name=$(basename "$log" .log)
    if ! passed "$name"; then
      failed+=("$name")
    elif log=$(grep -aE '^[0-9]+% tests passed|^=.* passed' "$log"); then
      printf '\n--- %s\n%s\n' "$name" "$log"
    fi
  done
  for name in "${failed[@]}"; do
    printf '\n--- %s FAILED\n' "$name"
    grep -avE '^ +Start +[0-9]+: |^ *[0-9]+/[0-9]+ Test .* Passed ' "$logs/$name.log"
  done
  echo
  row Stage Result Began Took Processor Stolen
  cat "$logs/times"
  for name in "${failed[@]}"; do
    printf '\n%s failed:\n' "$name"
    culprits "$logs/$name.log"
  done
  echo "In all $(clock $SECONDS). Failed: ${failed[*]:-none}."
  exit $((${#failed[@]} > 0))
}

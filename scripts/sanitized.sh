#!/usr/bin/env bash
# sanitized.sh PRESET COMMAND...: runs COMMAND against the build of a sanitizer preset, and fails if any
# process made a report. Servers run in the background, where an exit code would go unseen.
set -euo pipefail
cd "$(dirname "$0")/.."
sanitizer=$1
shift

export RANGEWELL_BUILD=$PWD/build-$sanitizer
export PYTHONPATH=$RANGEWELL_BUILD/python
reports=$(mktemp -d "$RANGEWELL_BUILD/sanitizer-reports.XXXX")
# GCC 12's runtimes misjudge the thread-local storage of a loaded module, and then crash. The presets'
# -ftls-model keeps ours out of it.
common=allocator_may_return_null=1:intercept_tls_get_addr=0
export ASAN_OPTIONS="log_path='$reports/asan':$common"
export UBSAN_OPTIONS="log_path='$reports/ubsan':print_stacktrace=1"
export TSAN_OPTIONS="log_path='$reports/tsan':$common"

launcher=()
# GCC 12's runtimes cannot cope with the widest address randomisation of newer kernels.
if setarch -R true 2>/dev/null; then launcher=(setarch -R); fi
if [[ $1 == *python ]]; then
  # The interpreter is not instrumented, so the runtime is loaded ahead of it. It never frees some of its
  # own memory, hence no leak check. tests/local_pool.py keeps both settings from the servers.
  runtime="$(c++ -print-file-name="lib${sanitizer%%-*}.so") $(c++ -print-file-name=libstdc++.so)"
  launcher+=(env "LD_PRELOAD=$runtime" LSAN_OPTIONS=detect_leaks=0)
fi

status=0
"${launcher[@]}" "$@" || status=$?
# The bad-input tests ask for an exabyte, and ASan notes that malloc refused. Any other line is a finding.
if grep -qrv 'WARNING: AddressSanitizer failed to allocate 0x10000000000000.. bytes$' "$reports"; then
  head -n 80 "$reports"/*
  echo "The sanitizer made reports. They are in $reports" >&2
  exit 1
fi
rm -r "$reports"
exit $status

#!/bin/bash
# One turn of the data path's trials. Each RW_ variable switches one change off, or tries another value.
one() {
  local name=$1 vars=$2; shift 2
  env $vars timeout 100 build/bin/rangewell-bench "$@" --json 2>/dev/null | tail -1 | python3 -c '
import json, sys
try: r = json.load(sys.stdin)
except Exception: sys.exit(print(sys.argv[1], "no result"))
def row(r): return "%.0f/s %.1f %.1f cpu %.3f f%s w%s" % tuple(r.get(k) or 0 for k in ("reads_per_s", "p50_ms", "p99_ms", "cpu_s_per_gb", "failures", "wrong"))
print(sys.argv[1], row(r), *("| %s %s" % (k[:2], row(v)) for k, v in r.get("against", {}).items()), "W" * len(r.get("warnings") or []))' "$name"
}
S="--seconds 2.5 --rounds 1"
one full A=1 full $S --against floor
one storm A=1 storm $S
one single A=1 single $S
one local A=1 local --seconds 1.5 --rounds 1
one slice A=1 slice --seconds 5
test -f src/base/trial.h || exit 0
one full-copy RW_LEND=99999 full $S
one full-copy-portable "RW_LEND=99999 RW_PORTABLE=1" full $S
one full-chunks2 RW_CHUNKS=2 full $S
one full-reno RW_CC=1 full $S
one full-bbr RW_CC=2 full $S
one storm-lend "RW_LEND=256 RW_RUN=4" storm $S --against floor
one single-chunks2 RW_CHUNKS=2 single $S --against floor

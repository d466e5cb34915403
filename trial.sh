#!/bin/bash
n=$(( $(cat /tmp/turn 2>/dev/null || echo 0) + 1 )); echo $n > /tmp/turn
B=build/bin/rangewell-bench
show() { tail -1 | python3 -c "
import sys,json
r=json.load(sys.stdin); a=next(iter(r['against'].values()),{})
print('$1', *[f'{r.get(k)}/{a.get(k)}' for k in '$2'.split()], 'left', open('/tmp/err').read().count('LEFT'))" 2>/dev/null || tail -1 /tmp/err; }
write() { env RW_TELL=1 $1 timeout 50 $B write --seconds 2.5 --rounds 1 --json 2>/tmp/err | show "write $1" "cpu_s_per_gb gb_per_s wrong"; }
loc() { env $1 timeout 30 $B local --scale 0.25 --seconds 1 --rounds 1 --json 2>/tmp/err | show "local $1" "put_cpu_s_per_gb put_p50_ms wrong"; }
fill() { env RW_FILL="${2:-sleep 3}" RW_AT_ONCE=2048 $1 timeout 40 $B many --objects 1000000 --rate 100 >/tmp/err 2>&1; echo "${1:0:32}" $(grep -o 'FILL.*' /tmp/err) $(grep -m1 STAGES /tmp/err); }
prof() { perf report -i /tmp/p.data --comm $1 --sort $2 --stdio --percentage relative 2>/dev/null | grep -v '^#' | head -$3 | sed 's/rangewell:://g;s/absl::debian3::container_internal:://g;s/\[[k.]\]//;s/rw-[a-z]*-0//;s/  */ /g' | cut -c2-38; }
J=LD_PRELOAD=libjemalloc.so.2
case $n in
1) fill A=1 "perf record -o /tmp/p.data -a -F 499 sleep 3"; prof rw-meta-0 comm,dso 4; prof rw-meta-0 comm,sym 20; prof rw-node-0 comm,dso 4; prof rw-node-0 comm,sym 20; write RW_SHARE=9;;
2) write RW_RING=4; write RW_RING=2; loc A=1; loc "RW_NO_FUSE=1 RW_NO_INPLACE=1 RW_SHARE=9";;
3) for v in A=1 RW_NO_LOG=1 RW_NAP=500 RW_NAP=1000 RW_HOLD=1000 $J "RW_NAP=1000 $J" RW_AT_ONCE=1000; do fill "$v"; done;;
4) write RW_SHARE=9; write RW_RING=4;;
5) for v in RW_SHARE=9 "RW_NO_FUSE=1" "RW_NO_INPLACE=1 RW_SHARE=9"; do loc "$v"; done;;
6) for v in A=1 RW_NO_LOG=1 RW_NAP=1000 RW_HOLD=1000 $J RW_AT_ONCE=8192; do fill "$v"; done;;
esac

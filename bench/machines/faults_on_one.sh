#!/usr/bin/env bash
# faults_on_one.sh HOSTS DIRECTORY: the fault test of a large pool, with a network namespace for each machine.
# It needs root, and exits with 1 if a promise was broken or the pool was not filled. The records, logs and report.json go to DIRECTORY.
set -euo pipefail
usage="usage: faults_on_one.sh HOSTS DIRECTORY, with 10 to 250 hosts"
hosts=${1:?$usage} out=${2:?$usage}
((hosts >= 10 && hosts <= 250)) || { echo "$usage" >&2 && exit 2; }
here=$(dirname "$(realpath "$0")")
export PATH=$here:$here/../../build/bin:$PATH RANGEWELL_INSECURE=1

# This shell becomes the router, and all that it starts ends with it.
(($$ == 1)) || exec unshare --net --pid --fork --kill-child --mount-proc "$0" "$@"
mount -t tmpfs none /run
sysctl -qw net.ipv4.ip_forward=1
mkdir "$out" && cd "$out"

on() { ip netns exec "$@"; }
wait_until() { sleep "$(awk -v t=$((start + $1)) -v now="$EPOCHREALTIME" 'BEGIN { print (t > now ? t - now : 0) }')"; }

# machine ADDRESS [MBIT]. Small batches of segments keep the cap from cutting them into packets.
machine() {
  local device=(mtu 9000 gso_max_size 18000)
  ip netns add "$1"
  ip link add "to$1" "${device[@]}" type veth peer name eth0 "${device[@]}" netns "$1"
  ip address add 10.9.255.1 peer "$1" dev "to$1"
  ip link set "to$1" up
  ip -n "$1" -batch - <<EOF
link set lo up
link set eth0 up
address add $1 peer 10.9.255.1 dev eth0
route add default via 10.9.255.1
EOF
  [[ ${2-} ]] || return 0
  tc qdisc add dev "to$1" root tbf rate "$2mbit" burst 32kb latency 50ms
  tc -n "$1" qdisc add dev eth0 root tbf rate "$2mbit" burst 32kb latency 50ms
}

# drop add|del ADDRESS...: begins or ends the silent loss of all their packets.
drop() {
  for address in "${@:2}"; do
    printf 'rule %s %s %s blackhole\n' "$1" from "$address" "$1" to "$address"
  done | ip -batch -
}

# note ACTION TARGET...: tells the checker.
note() {
  for target in "${@:2}"; do
    awk -v now="$EPOCHREALTIME" -v start="$start" -v action="$1" -v target="$target" \
      'BEGIN { printf "{\"t\": %.3f, \"op\": \"fault\", \"action\": \"%s\", \"target\": \"%s\"}\n", now - start, action, target }'
  done >>faults.jsonl
}

cut_power() {
  drop add "$1"
  ip netns pids "$1" | xargs kill -KILL
}

servers=10.9.0.1,10.9.0.2,10.9.0.3
for i in 0 1 2; do
  me=10.9.0.$((i + 1))
  machine $me
  on $me start.sh etcd $me $servers --data-dir etcd-$i 2>etcd-$i.log &
  on $me start.sh meta $me $servers 2>meta-$i.log &
done
on $me start.sh init $me $servers >/dev/null
for ((i = 0; i < hosts; i++)); do
  machine 10.9.1.$i 100
  on 10.9.1.$i unshare --uts sh -c "hostname host-$i && exec \"\$@\"" - \
    start.sh node 10.9.1.$i $servers --memory 100000000 --threads 1 --replica-log replicas-$i.log 2>node-$i.log &
  sleep "$(awk "BEGIN { print 10 / $hosts }")"
done

start=$((EPOCHSECONDS + 40 + hosts * hosts / 200)) # Each generator first makes the whole workload.
generators=()
for ((i = 0; i < hosts; i++)); do
  on 10.9.1.$i unshare --uts sh -c "hostname host-$i && exec \"\$@\"" - \
    timeout 200 rangewell-bench kestrel --hosts "$hosts" --rate $((hosts * 250 / 3)) --node-bytes 100000000 \
    --seed 1 --warm-up 10 --seconds 80 --pool "${servers//,/:7400,}:7400" --share "$i/$hosts" \
    --start-at "$start" --set-up-seconds 20 --record share-$i.jsonl &>generator-$i.log &
  generators+=($!)
done

doomed=$((hosts / 2))
mapfile -t tenth < <(seq $((hosts - hosts / 10)) $((hosts - 1)))
wait_until 20
note kill node:$doomed
cut_power 10.9.1.$doomed
wait_until 30
note cut "${tenth[@]/#/node:}"
drop add "${tenth[@]/#/10.9.1.}"
wait_until 50
drop del "${tenth[@]/#/10.9.1.}"
note heal "${tenth[@]/#/node:}"
wait_until 69
leader=$(on 10.9.0.1 etcdctl --endpoints "${servers//,/:2379,}:2379" endpoint status | awk -F', ' '$5 == "true" { print NR - 1 }')
wait_until 70
note kill "meta:$leader" "etcd:$leader"
cut_power 10.9.0.$((leader + 1))

wait "${generators[@]}" || true # A share alone cannot be judged.
rm -f share-$doomed.jsonl
mapfile -t logs < <(seq -f replicas-%g.log 0 $((hosts - 1)))
rangewell-bench merge share-*.jsonl --faults faults.jsonl --skew-ms 5 --some-lost --json --replica-logs "${logs[@]}" >report.json
grep -Eq '"set_up_failures": ?0,' report.json || { echo "the pool was not filled: see failure_causes in report.json" >&2 && exit 1; }

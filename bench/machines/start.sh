#!/usr/bin/env bash
# start.sh etcd|init|meta|node ADDRESS SERVERS [FLAG...]: runs one process of a pool, in the foreground.
# ADDRESS is this machine's. SERVERS lists, with commas, the meta servers for a node, and otherwise etcd's members.
set -euo pipefail
usage="usage: start.sh etcd|init|meta|node ADDRESS SERVER,SERVER,... [FLAG...]"
role=${1:?$usage} address=${2:?$usage} servers=${3:?$usage}
shift 3
# The machines have no other way to agree on one.
export RANGEWELL_POOL_ID=${RANGEWELL_POOL_ID:-00000000000be7c4}

# The list of servers, each put in place of the & in a pattern.
each() { sed -E "s|[^,]+|$1|g" <<<"$servers"; }

case $role in
etcd)
  exec etcd --name "$address" --initial-cluster "$(each '&=http://&:2380')" \
    --listen-client-urls "http://$address:2379" --advertise-client-urls "http://$address:2379" \
    --listen-peer-urls "http://$address:2380" --initial-advertise-peer-urls "http://$address:2380" \
    --heartbeat-interval 50 --election-timeout 500 --pre-vote --logger zap "$@"
  ;;
init)
  exec rangewell init --just-created --ledger "etcd:$(each '&:2379')" "$@"
  ;;
meta)
  exec rangewell meta --listen "$address:7400" --http "$address:7401" --ledger "etcd:$(each '&:2379')" "$@"
  ;;
node)
  # By default, network namespaces of one kernel would be one failure domain.
  export RANGEWELL_DOMAIN=${RANGEWELL_DOMAIN:-$address}
  exec rangewell node --listen "$address:7410" --http "$address:7411" --pool "$(each '&:7400')" "$@"
  ;;
*)
  echo "$usage" >&2
  exit 2
  ;;
esac

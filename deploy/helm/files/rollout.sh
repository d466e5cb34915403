# Replaces the release's outdated pods, as the program in $RULE decides, and has the file $DONE while none is left.
# It keeps no state, so it may be stopped at any time.
set -uo pipefail
trap exit TERM # Process 1 ignores it otherwise.

api() {
  curl --silent --show-error --fail --max-time 30 --noproxy '*' --cacert "$ACCOUNT/ca.crt" \
    --header @<(echo "Authorization: Bearer $(<"$ACCOUNT/token")") \
    "${@:2}" "https://$KUBERNETES_SERVICE_HOST:$KUBERNETES_SERVICE_PORT/$1"
}

list() {
  api "$1/namespaces/$NAMESPACE/$2?labelSelector=app.kubernetes.io/name=rangewell,app.kubernetes.io/instance=$RELEASE,app.kubernetes.io/component=$role"
}

# The workload comes first: once it says that a change has been seen, the revisions have that change.
gather() {
  local pods host
  list apis/apps/v1 "$1" && list apis/apps/v1 controllerrevisions && pods=$(list api/v1 pods) || return
  echo "$pods"
  for host in $(jq -r '.items[] | select(any(.status.conditions[]?; .type == "Ready" and .status == "True") | not).spec.nodeName // empty' <<<"$pods"); do
    api "api/v1/nodes/$host" || return
  done
}

declare -A said
say() {
  [ "${said[$role]-}" = "$1" ] || echo "$role: $1"
  said[$role]=$1
}

replace() {
  local url
  for url in "${@:3}"; do
    curl --silent --fail --max-time 5 --noproxy '*' --output /dev/null "$url" || { say "wait for $url"; return; }
  done
  api "api/v1/namespaces/$NAMESPACE/pods/$1" --request DELETE --output /dev/null --header "Content-Type: application/json" \
    --data "{\"preconditions\": {\"uid\": \"$2\"}}"
  say "replacing $1"
}

while sleep "$PAUSE"; do
  for each in etcd/statefulsets meta/statefulsets node/daemonsets custodian/daemonsets; do
    role=${each%/*} kind=${each#*/}
    facts=$(gather "$kind") &&
      steps=$(jq --raw-output --slurp --arg role "$role" --arg nodes "${said[node]-}" "$RULE" <<<"$facts") ||
      steps="wait for the API server"
    while read -ra step; do
      if [ "${step[0]}" = replace ]; then replace "${step[@]:1}"; else say "${step[*]}"; fi
    done <<<"$steps"
  done
  if [ "${said[*]}" = "done done done done" ]; then touch "$DONE"; else rm -f "$DONE"; fi
done

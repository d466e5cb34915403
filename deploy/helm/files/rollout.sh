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
  api "$1/namespaces/$NAMESPACE/$2?labelSelector=app.kubernetes.io/name=rangewell,app.kubernetes.io/instance=$RELEASE,app.kubernetes.io/component+in+($3)"
}

list_hosts() {
  api api/v1/nodes | jq --compact-output '.items |= map({metadata: (.metadata | {name, labels}), spec, status: (.status | {conditions})})'
}

# The workload comes first: once it says that a change has been seen, the revisions have that change.
gather() {
  list apis/apps/v1 "$1" "$role" && list apis/apps/v1 controllerrevisions "$role" && list api/v1 pods "${role/node/node,custodian}"
}

decide() {
  jq --raw-output --slurp --arg role "$role" --arg nodes "${said[node]-}" --argjson drained "$1" "$RULE" <<<"$hosts$facts"
}

ask() { curl --silent --max-time 5 --noproxy '*' "$@"; }

# Where no connection can be made, which is curl's 7, no node runs.
is_undrained() {
  local answer
  answer=$(ask "$1") || [ $? = 7 ] && [[ $answer != *"being drained"* ]]
}

list_drained() {
  local name url
  if [ "$role" = node ]; then decide null; fi | while read -r name url; do
    if [[ $(ask --max-time 2 "$url") = *"being drained"* ]]; then echo "\"$name\""; fi
  done | jq --slurp .
}

generation() { jq --slurp '.[0].items[0].metadata.generation'; }

# The hosts are a long list, so the roles share one. But no pod is deleted by a list that is older than the other facts,
# nor by a workload that is older than its revisions.
plan() {
  [ -n "$hosts" ] && facts=$(gather "$1") && drained=$(list_drained) && steps=$(decide "$drained") || return
  [[ $steps = replace* ]] || return 0
  if [ "$(list apis/apps/v1 "$1" "$role" | generation)" = "$(generation <<<"$facts")" ]; then
    hosts=$(list_hosts) && steps=$(decide "$drained")
  else
    steps="wait for Kubernetes to see the change"
  fi
}

declare -A said
say() {
  [ "${said[$role]-}" = "$1" ] || echo "$role: $1"
  said[$role]=$1
}

replace() {
  local url
  for url in "${@:3}"; do
    if [[ $url = \?* ]]; then is_undrained "${url#?}"; else ask --fail --output /dev/null "$url"; fi || { say "wait for ${url#\?}"; return; }
  done
  api "api/v1/namespaces/$NAMESPACE/pods/$1" --request DELETE --output /dev/null --header "Content-Type: application/json" \
    --data "{\"preconditions\": {\"uid\": \"$2\"}}"
  say "replacing $1"
}

while sleep "$PAUSE"; do
  hosts=$(list_hosts)
  finished=true
  for each in etcd/statefulsets meta/statefulsets node/daemonsets custodian/daemonsets; do
    role=${each%/*} kind=${each#*/}
    plan "$kind" || steps="wait for the API server"
    [[ $steps = done* ]] || finished=false
    while read -ra step; do
      if [ "${step[0]}" = replace ]; then replace "${step[@]:1}"; else say "${step[*]}"; fi
    done <<<"$steps"
  done
  if $finished; then touch "$DONE"; else rm -f "$DONE"; fi
done

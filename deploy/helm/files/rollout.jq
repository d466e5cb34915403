# Decides the next step of one role's rollout. rollout.sh gathers the input and takes the step.
#
# Input: the cluster's hosts, the role's workloads and revisions, and its pods, as the API lists them. The nodes' pods come with the custodians'.
# $role is the role's name, $nodes the last output for the nodes, and $drained the names of the pods whose nodes are drained.
# Output: lines of "replace NAME UID URL...", where each URL must answer first, or with a ? before it must not say that it is drained. Or one of "wait REASON" or "done [REMARK]".
# If $drained is null, it is lines of "NAME URL" instead, for the pods that must be asked whether they are drained.

def ready: any(.status.conditions[]?; .type == "Ready" and .status == "True");
def names: map(.metadata.name) | join(", ");
def replace(urls): "replace \(.metadata.name) \(.metadata.uid) \([urls] | join(" "))";
def health: .spec.containers[0] as $container
  | "http://\(.status.podIP):\($container.ports[] | select(.name == "http").containerPort)\($container.readinessProbe.httpGet.path)";
def role: .metadata.labels["app.kubernetes.io/component"];
# A DaemonSet's pod names its host before it is scheduled.
def host: .spec.nodeName
  // .spec.affinity.nodeAffinity.requiredDuringSchedulingIgnoredDuringExecution.nodeSelectorTerms[0].matchFields[0].values[0] // "";
def hosts: map({key: host, value: true}) | from_entries;
# What a node's objects are tied to.
def footing: [.containers[0] | (.ports[] | select(.name == "pool").containerPort), (.args[]? | select(startswith("--disk-size=")))]
  + [.volumes[]?.hostPath.path // empty];
def tolerates($taint): (.effect // $taint.effect) == $taint.effect and (.key // $taint.key) == $taint.key
  and (.operator == "Exists" or (.value // "") == ($taint.value // ""));
# Kubernetes adds these to every DaemonSet's pods that use the host's network.
def daemon_tolerations: {key: "node.kubernetes.io/\(
    "disk-pressure", "memory-pressure", "pid-pressure", "unschedulable", "network-unavailable")", operator: "Exists", effect: "NoSchedule"};

. as [{items: $hosts}, {items: [$workload]}, {items: $revisions}, {items: $all_pods}]
| $workload.spec.template.spec as $template
| ($workload.spec.replicas == null) as $on_each_host
| [$template.tolerations[]?, (select($on_each_host) | daemon_tolerations)] as $tolerations
# A pod that runs stays on a host that is tainted later, but no new one is put there.
| ($hosts | map(select(ready) | .metadata.labels as $labels | {key: .metadata.name, value: (
    if any($template.nodeSelector // {} | to_entries[]; $labels[.key] != .value) then "not selected"
    elif any(.spec.taints[]? | select(.effect != "PreferNoSchedule"); . as $taint | any($tolerations[]; tolerates($taint)) | not) then "tainted"
    else "open" end)}) | from_entries) as $live_hosts
| ($all_pods | map(select(role == $role)
    | .dead = (host != "" and $live_hosts[host] == null)
    | .tainted = ($live_hosts[host] == "tainted" and .status.phase != "Pending")
    | .drained = (.metadata.name | IN($drained[]?))
    | .moves = ($role == "node" and .status.phase != "Pending" and .status.containerStatuses[0].state.waiting == null
        and (.spec | footing) - ($template | footing) != [])
    # A restart would end a drain, and the node would take objects again just before it is stopped for good.
    | .spared = (.tainted or (.drained and (.moves | not)))
    | .stopping = (.metadata.deletionTimestamp != null)
    | .metadata.labels["controller-revision-hash"] as $hash
    | .revision = ($revisions | map(select(.metadata.name | endswith($hash)).revision) | max)
    | .outdated = (.revision != ($revisions | map(.revision) | max))
  )) as $pods
| ($pods | map(select(.dead | not))) as $live
| ($live | map(select(.outdated and (.stopping | not)))) as $outdated
| ($outdated | map(select(.spared))) as $spared
| ($outdated | map(select((.spared | not) and .moves and (.drained | not)))) as $to_drain
| ($outdated | map(select((.spared | not) and (.drained or (.moves | not))))) as $due
| ($due | map(select(.status.phase == "Pending"))) as $never_started
# A custodian without a node shows a host that was tainted just as its node's pod was deleted. It has that node's objects.
| ($pods | hosts) as $served
| ($all_pods | map(select(role != $role))) as $custodians
| ($custodians | hosts) as $guarded
| ($live_hosts | to_entries | map(select($on_each_host and ($served[.key] | not)))) as $empty_hosts
| ($empty_hosts | map(select(.value == "open").key) | join(", ")) as $awaited_hosts
| ($empty_hosts | map(select(.value == "tainted" and $guarded[.key]).key) | join(", ")) as $stranded_hosts
| (($workload.spec.replicas // 0) - ($pods | length)) as $missing
# One that is unready goes first, since that costs the least, and of those one that a failed rollout has left.
| ($due | max_by([(ready | not), .revision, .metadata.name])) as $next
| ($custodians | map(select(ready and .metadata.deletionTimestamp == null)) | hosts) as $may_restart
| ($pods | map(select(.metadata.name != $next.metadata.name))) as $others
# After a rollback, pods that were there all along may be unready because of the one that it is to replace.
| ($next | if . and (ready | not) then .metadata.creationTimestamp else "" end) as $since
| ($live | map(select(.stopping or (((.outdated or .drained or ready) | not) and .metadata.creationTimestamp >= $since)))) as $under_way

| if $drained == null then $live[] | select(.status.podIP and (ready | not)) | "\(.metadata.name) \(health)"
  elif $workload.status.observedGeneration != $workload.metadata.generation then "wait for Kubernetes to see the change"
  elif $never_started != [] then $never_started[] | replace(empty)
  # A custodian holds memory only while its node restarts. One that does not run has none, and its node waits for it.
  elif $role == "custodian" and ($nodes | startswith("done") | not) and all($due[]; ready) then "wait for the nodes"
  elif $under_way != [] then "wait for \($under_way | names)"
  elif $awaited_hosts != "" then "wait for a pod on \($awaited_hosts)"
  elif $stranded_hosts != "" then "wait for a pod on \($stranded_hosts): take the taint off, or tolerate it, or take the host's label off"
  elif $missing > 0 then "wait for \($missing) more to be created"
  elif $due == [] and $to_drain != [] then "wait until you drain the node at \($to_drain[0].status.hostIP // ($to_drain[0] | host)), which would lose its objects with its new port or disks"
  elif $due == [] and $spared != [] then "done, but these stay outdated while they are drained or their hosts are tainted: \($spared | names)"
  elif $due == [] then "done"
  # The new pods may be what kills their hosts.
  elif ($live | length) * 2 <= ($pods | length) then "wait since half of the hosts are down"
  # It may have been taken just before the nodes' change was seen.
  elif $role == "node" and ($may_restart[$next | host] | not) then "wait for the custodian on \($next | host)"
  # Kubernetes takes seconds to notice a drain, and the node may have been too slow to answer just now.
  elif $role == "node" then $next | replace(select(.status.podIP and (.drained | not)) | "?" + health)
  elif $role != "etcd" then $next | replace(empty)
  # A member's new pod needs a majority of the others. Kubernetes takes most of a minute to notice a dead host, so they are asked too.
  elif all($others[]; ready) then $next | replace($others[] | health)
  else "wait for \($others | map(select(ready | not)) | names)"
  end

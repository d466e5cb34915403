# Decides the next step of one role's rollout. rollout.sh gathers the input and takes the step.
#
# Input: the role's workloads, revisions and pods, as the API lists them, and then the hosts of its unready pods.
# $role is the role's name, and $nodes the last output for the nodes.
# Output: lines of "replace NAME UID URL...", where each URL must answer first, or one of "wait REASON" or "done".

def ready: any(.status.conditions[]?; .type == "Ready" and .status == "True");
def names: map(.metadata.name) | join(", ");
def replace(urls): "replace \(.metadata.name) \(.metadata.uid) \([urls] | join(" "))";
def health: .spec.containers[0] as $container
  | "http://\(.status.podIP):\($container.ports[] | select(.name == "http").containerPort)\($container.readinessProbe.httpGet.path)";

. as [{items: [$workload]}, {items: $revisions}, {items: $pods}]
| (.[3:] | map(select(ready | not).metadata.name)) as $dead_hosts
| ($pods | map(
    .dead = (.spec.nodeName | IN($dead_hosts[]))
    | .stopping = (.metadata.deletionTimestamp != null)
    | .metadata.labels["controller-revision-hash"] as $hash
    | .revision = ($revisions | map(select(.metadata.name | endswith($hash)).revision) | max)
    | .outdated = (.revision != ($revisions | map(.revision) | max))
  )) as $pods
| ($pods | map(select(.dead | not))) as $live
| ($live | map(select(.outdated and (.stopping | not)))) as $due
| ($due | map(select(.status.phase == "Pending"))) as $never_started
# A DaemonSet's count leaves dead hosts out, and a StatefulSet's does not.
| (if $workload.status.desiredNumberScheduled
   then $workload.status.desiredNumberScheduled - ($live | length)
   else $workload.spec.replicas - ($pods | length) end) as $missing
# One that is unready goes first, since that costs the least, and of those one that a failed rollout has left.
| ($due | max_by([(ready | not), .revision, .metadata.name])) as $next
| ($pods - [$next]) as $others
# After a rollback, pods that were there all along may be unready because of the one that it is to replace.
| ($next | if . and (ready | not) then .metadata.creationTimestamp else "" end) as $since
| ($live | map(select(.stopping or (((.outdated or ready) | not) and .metadata.creationTimestamp >= $since)))) as $under_way

| if $workload.status.observedGeneration != $workload.metadata.generation then "wait for Kubernetes to see the change"
  elif $never_started != [] then $never_started[] | replace(empty)
  # A custodian holds memory only while its node restarts.
  elif $role == "custodian" and $nodes != "done" then "wait for the nodes"
  elif $under_way != [] then "wait for \($under_way | names)"
  elif $missing > 0 then "wait for \($missing) more to be created"
  elif $due == [] then "done"
  # The new pods may be what kills their hosts.
  elif ($live | length) * 2 <= ($pods | length) then "wait since half of the hosts are down"
  elif $role != "etcd" then $next | replace(empty)
  # A member's new pod needs a majority of the others. Kubernetes takes most of a minute to notice a dead host, so they are asked too.
  elif all($others[]; ready) then $next | replace($others[] | health)
  else "wait for \($others | map(select(ready | not)) | names)"
  end

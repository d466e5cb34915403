# A rollout stopped the nodes of tainted hosts for good, and stalled at a dead one

**Found by.** A tester of the operator's tools, a model, beside Kubernetes's real controllers.

**How it showed.** Three of six hosts had a `NoSchedule` taint that came after their pods. `helm upgrade` deleted those nodes, none came back, 108 to 119 of 600 objects were lost, and the rollout said "done".
With a toleration of every taint, one dead host stalled it instead. The tester also read that it ends a node's drain, and waits for ever for a drained node that is up to date.

**Cause.** It found missing pods by the DaemonSet's `desiredNumberScheduled`. That leaves tainted hosts out, and counts dead ones whose taints are tolerated.

**Fix.** The rule goes by the hosts themselves, with the template's selector and tolerations.

- A pod whose host would get no other is left running, in every role, and the log names it.
- The rollout waits for a pod on each live host that should have one. It also waits where a custodian has no node, which shows a taint that came just as the pod was deleted.
- Unready nodes are asked whether they are drained. Those are neither replaced nor awaited.
- A node is not replaced while its custodian is stopping. A test's log showed a custodian going in the same pass as a node: Helm had changed the workloads between the two roles' turns.

**What went wrong on the way.** The hosts were first listed once for each pass. That list could be older than the upgrade, so it is now read again before any deletion.
A test waited for `desiredNumberScheduled` to show a new taint, and it never did: the controller does not count again for a taint alone.

**Tests.** Four in `tests/operations/test_rollouts.py`: taints and tolerations, a taint in mid-replacement, a dead host that is tolerated, and a drained node. Both of the tester's scripts show no harm.

**Costs.** The rollout's pod lists all the cluster's hosts every few seconds, which was not measured in a large cluster. Pods on tainted hosts stay outdated, as do meta servers and etcd members on cordoned ones.
The rule repeats Kubernetes's matching of tolerations. It takes an operator that it does not know for `Equal`.

## What a second tester found

A model tried to break the fix, beside the real controllers.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A drained node was still restarted, if it was slow to answer once, or had been drained for under 6 s. Its host's reboot lost 150 of 600 objects | Only unready pods were asked, and no answer counted as "not drained" | Each node is asked just before its deletion, and a timeout waits. A drain that begins between that answer and the stop is still ended |
| The upgrade that brings this fix lost 130 of 600 objects on tainted hosts | The changelog deletes every pod, and the earlier release's rollout pod ran on, and deleted the custodians | The changelog has that Deployment deleted first, and the taints taken off. A copy of the script that deletes it lost none |
| A rollback waited for ever if a host had joined with an image that crashes | The node waited for its custodian, and that for the nodes | A custodian that is not ready does not wait |

`Recreate` was dropped for the second, since it waits for ever for a pod on a dead host. With `maxUnavailable: 1`, Helm 3's `--wait` should return at once. Neither was run.

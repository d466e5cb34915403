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

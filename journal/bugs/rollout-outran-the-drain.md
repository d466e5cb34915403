# A Kubernetes rollout stopped nodes whose drains had failed

**How it showed.** In three ways. In a full pool the drain found no room, which was a known issue. A tester rolled out a half-empty pool of two nodes,
whose drains are refused, and lost 42,439 of 60,000 objects. Another paused the meta servers, or one other node, for 9 s, and lost 30 of 90 objects
that had one replica.

**The cause.** The hook ran `rangewell drain` once. Kubernetes stops the pod when the hook ends, whatever it returns.

**The fix.** The hook drains until that succeeds or the node is empty, and the pod's grace period is a year. So a rollout stops where the steps by
hand say to stop, and goes on when a node is added. A failed liveness probe has its own grace period of 30 s.

**The test.** `test_a_pod_that_cannot_be_drained_waits_for_another_node` fails with the old hook, for too few nodes and for a full pool. It takes the
place of the expected failure, which ran the old hook's steps by hand. `test_a_pod_that_never_joined_a_pool_can_be_deleted` has the way out for a
wrong setting. They do the kubelet's part themselves: none of this has run on Kubernetes.

**The cost.** A rollout of a full pool, or of one with no more nodes than replicas, waits until a node is added. Deleting a whole pool takes
`--grace-period=1`.

## The way out lost puts

**How it showed.** A tester suspected it. When a drain failed and the node was empty, the hook ended, and the node took puts until Kubernetes stopped it.
`test_an_empty_pod_that_cannot_be_drained_takes_no_put_once_its_hook_has_ended` failed: an object's only replica went there.

**The fix.** The hook sends the node `SIGUSR1`, on which an empty node begins to drain, in one step with the check. The hook ends once the node is draining, and has no replica, whole or incoming.

**The cost.** One more signal that a node answers to. The hook needs the node's process id, which is 1 unless the pod shares its process namespace.

# A rollout could judge a new revision by the old template

**Found by** `test_a_rollout_takes_no_node_that_could_not_keep_its_objects`, which failed once on a busy machine: with a new `node.port`, the first node was replaced without a drain. It came with that rule, so `9042ab2a` has no such race, but replaces every node.

**Cause,** by reading. The rollout lists the workload, and then its revisions. If an upgrade lands between the two, the pods are outdated by the new revision, while the ports, disks and tolerations are the old template's.

**Fix.** Before it deletes a pod, it reads the workload again, and waits if the generation has changed.

**Test.** Only that one, which meets the race by chance. No test forces an upgrade between the two lists.

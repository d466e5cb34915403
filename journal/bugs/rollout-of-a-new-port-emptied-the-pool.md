# A rollout of a new port or disk size emptied the pool, and one could stall beside a restarting custodian

**Found by.** A tester of the operator's tools, a model.

**How it showed.** `helm upgrade --set node.port=7411` lost 600 of 600 objects, and a larger `node.disk.size` 562 of 1,500. Both said "done".
And a second upgrade during the custodians' turn left a node of a full pool draining for ever.

**Cause.** The rollout took every new pod to keep its node's objects, which are tied to the address and to the disks' size. It did not look at a node's custodian, and the hook looked only once.

**Fix.** A node whose port or disk size changes, or that loses a path, is replaced only once it has been drained. A node is replaced only while its custodian is ready, and the hook asks for the custodian before each try to drain.

**Dropped.** Refusing those values in the chart would not cover `helm template` or a rollback, and would leave no way to change them.

**Test.** `test_a_rollout_takes_no_node_that_could_not_keep_its_objects`, and the tester's scripts.

**Cost.** Such a change needs a `rangewell drain` for each node.

# Setting a quota crashed each node that had copies and no disk

**Who found it.** A tester of [the rule that a copy costs no object](../quotas-and-disks.md), a model. It came with that rule, and was never released.

**How it showed.** In a pool with some disk, a drain gave copies to nodes without disks. A first quota, even of 1 TB, then killed them all at once, and another namespace lost 100 objects of 100.

**The cause.** Only a node with a disk used to have yielding replicas that are not copies. Counting copies again made some on any node, and `Store::Trim` looked for them on a null disk.

**The fix.** It checks for a disk.

**The test.** `ANodeWithoutDisksCountsItsCopiesAgainstALoweredQuota` crashed before.

# Two fixes let a namespace exceed its quota

**Who found them.** A tester of the fixes, a model.

## A node that holds objects back

**How it showed.** With 30 replicas held, a namespace took 67 MiB under a quota of 4, and another tenant lost 450 replicas.

**The cause.** [Such a node counted nothing](held-replicas-evict-for-a-quota.md), so that held copies would evict no live ones.

**The fix.** A held replica has a flag, which exempts it as a waiver does: it does not count, and is no victim. When the holds change, the node passes over its replicas, 1,024 at a time, and reports no use until it is done.

**The test.** `ANodeThatHoldsObjectsBackKeepsThemAndEnforcesAQuotaOnTheRest` failed before.

## A pool that has had a disk

**How it showed.** In a pool whose only disk had left, nine drains gave 22 MiB under a quota of 8.

**The cause.** Nothing cleared `has_had_disks`. We first took that for all of it, but a pool that still has its disks grew in the same way: a copy that had fitted the quota was waived to make room for the next put.

**The fix.** Once the disks have gone, [copies yield only to an excess that no put has caused](../quotas-and-disks.md#whose-excess). And a server stops saying that the pool has disks 10 minutes after the last sign that a copy could add to what counts.
Signs are a node with a disk, a waived replica, a change of the map, and a gap in the heartbeats. A copy that waits for room, a hold and a lost ledger keep the time from running.

**An option that was dropped.** To clear the flag when the log names no drive. A waived replica outlives the last disk, and the next drain would have evicted for its copy.

**The tests.** `CopiesThatFittedAQuotaAreEvictedForPutsLikeAnyOthers` failed before, as did the even seeds of `CopiesCountInFullOnceTheLastDiskHasLongBeenGone`. Its odd seeds guard the other side.

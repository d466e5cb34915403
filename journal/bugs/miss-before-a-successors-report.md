# An object on a restarted node's disk was a miss while that node's report was on its way

**Found by** `SoIsOneThatStartsJustBeforeItsEarlierRunLapses`, on one seed of twelve, once a change to placement had given its seeds other runs.

**Cause.** The owner had never listed the earlier run, which ceased to hold up misses after its lease. The new run had dialed within that lease, but is awaited only from its report on. The lease ended between the two.

**A wrong guess.** The new [rule for newcomers](short-lived-node-stalled-puts.md) was blamed first, and narrowed to runs that no server hears. The story still failed: such a run was a stranger before that rule too. The narrowing was taken out again.

**Fix.** In `Catalog::SilentAt`, an earlier run is awaited until a successor with disks has reported, if that dialed before the address had been silent for a lease.

**The fix had a bug,** which a tester, a model, found on real processes. Each new stream of the successor began that wait again, so a node on a link that lost large packets held up every put and miss for 3 s in each 4.
Only its first stream counts now: `AnUnknownRunIsNotAwaitedAgainWithEachStreamOfItsSuccessor`.

**Cost.** Up to one round trip more for misses, at the end of that lease.

**On real processes,** by the tester's script, once, on a busy machine: beside the node on the bad link, 32 of 32 puts and as many misses were in time.

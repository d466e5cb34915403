# A node that is away for half a second misses a lowered quota

This came with [the rule that a copy costs no object](../quotas-and-disks.md).

**Who found it.** A tester of that fix, a model.

**How it showed.** A drain had left uncounted copies in a node's memory. The quota went from 10 to 1 MiB while that node restarted, and over 34 MiB stayed. With no restart, lowering it by 64 KiB evicted 27 MiB.

**The cause.** By reading: `Quotas::FillHeartbeat` says that a quota was lowered for only 500 ms.

**The fix.** Each quota in the map has the revision at which it was set or last lowered. A node notes the revision under which it got a namespace's copies, also in its kept memory, and counts them in full when it hears of a later lowering.
The half second is gone, and so is the server's comparison of maps, which missed a lowering across a takeover. A revision is at least the date in milliseconds, so that a restored ledger uses none twice.

**An option that was dropped.** A copy could record the size of its quota. But a node cannot tell a namespace with no quota from one whose server it has not heard, so it would miss a first quota.

**The test.** `SoDoesOneThatIsLoweredWhileTheNodeIsAway`, which fails on all eight seeds with the half second put back. The tester's script shows no harm.

## A second way

A new run of `SoDoesOneThatIsLoweredWhileTheNodeIsAway` left 50 objects under a quota of 8. The node heard of the lowering before it had caught up, and the namespace's shard then changed hands.
It took that for a lifting, and forgot that its copies had yet to count. It now remembers. The test is `ALoweringOutlastsTheServerThatToldOfIt`.

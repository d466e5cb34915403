# A held shard is dropped when another disk tells of one lost change

**Open.** The simulator's random runs found it, and a model traced it.

**How it showed.** After a wipe, a node held what its disk had. A second node's disk then brought a later mark, the log was repaired again, and the first node dropped the shard.

**The cause.** A label has its mark's bounds, but not its tombstones. So the pool learns that the held replicas have missed a change, and not which.

| Option, on paper | Why not yet |
| --- | --- |
| Tombstones in labels | Up to 2.8 KB for each shard, or 720 KB with 256 shards, as often as every second. That is more than a small drive's label has room for. They could be written only at a stop, which would not help after a crash |
| Go on holding | Nothing could ever prove them sound, and `forget witnesses` would then serve objects whose removal the pool has evidence of |

**The test.** `AHeldDiskIsStillEmptiedWhenAnotherDiskTellsOfOneLostRemove` asserts today's behaviour.

# A second wipe counts recalled changes as missed (open)

**Who found it.** A tester of the fixes, a model, on `19ff3e2d`.

**How it showed.** After 62 removes and a takeover, a node stopped with its memory. One remove, a wipe, one remove and a wipe followed. The node then dropped its shard, with 149 objects, though every witness had run throughout.
`c08c5657` loses as many without the takeover, and none with it, so [keeping the last batch through a takeover](repaired-log-bars-sound-replicas.md) has widened this.

**The cause.** By reading, `Tombstones::LogAgain` gives all recalled tombstones the date of the latest. The 62 then count as changes that the node has missed.

**The fix.** None was built, since no tester was left to try one, and a wrong date revives objects. The tester proposed that `RecentTombstones` carry the last batch's own date and length. The fix that widened it stays, since the bug that it ended needed only one restore.

**The test.** `ButASecondWipeStillCountsTheRecalledChangesAsMissed` asserts today's behaviour.

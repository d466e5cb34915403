# A drive that failed for a moment at a start gave false misses

**Who found it.** A tester of the core, a model.

**How it showed.** A drive stalled for 4 s while its node was killed and started. After 2.3 s all 100 objects were misses, and 20 second puts of 20 replaced the first versions.

**The cause.** An earlier fix, by which a bad drive no longer keeps its node down. The node started without the drive after one failed try, though a miss needs a lease of silence.

**The fix.** The start waits a lease for a drive that fails to open.

**The cost.** A node with a drive that is dead for good takes 10 s longer to start, until that drive is taken out of its settings. Its other objects wait as long.

**The test.** `TheStartWaitsForOneThatFailsOnlyForAMoment` failed before.

## What a tester of this fix found

A drive that was unmounted during that wait ended the node, as if by a wrong setting. Now only the first try can, and `ButNoneIsMadeInItsPlaceWhileItIsUnmounted` has that case.

**Still open.** The wait comes before the node takes its kept memory, so sole copies there were *unavailable* from 5 s, and misses for 0.1 s at 10 s. The fix stays, since the old misses came without a lease of silence. To have neither, start at once, and let the node tell the owners that a drive is still to come.

# A drive that failed for a moment at a start gave false misses

**Who found it.** A tester of the core, a model.

**How it showed.** A drive stalled for 4 s while its node was killed and started. After 2.3 s all 100 objects were misses, and 20 second puts of 20 replaced the first versions.

**The cause.** An earlier fix, by which a bad drive no longer keeps its node down. The node started without the drive after one failed try, though a miss needs a lease of silence.

**The fix.** The start waits a lease for a drive that fails to open.

**The cost.** A node with a drive that is dead for good takes 10 s longer to start, until that drive is taken out of its settings. Its other objects wait as long.

**The test.** `TheStartWaitsForOneThatFailsOnlyForAMoment` failed before.

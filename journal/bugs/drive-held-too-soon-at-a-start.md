# A drive that failed for a moment at a start gave false misses

**Who found it.** A tester of the core, a model.

**How it showed.** A drive stalled for 4 s while its node was killed and started. After 2.3 s all 100 objects were misses, and 20 second puts of 20 replaced the first versions.

**The cause.** An earlier fix, by which a bad drive no longer keeps its node down. The node started without the drive after one failed try, though a miss needs a lease of silence.

**The first fix.** The start waits a lease for a drive that fails to open.

**The cost.** A node with a drive that is dead for good takes 10 s longer to start, until that drive is taken out of its settings. Its other objects wait as long.

## What a tester of this fix found

A drive that was unmounted during that wait ended the node, as if by a wrong setting. Now only the first try can, and `ButNoneIsMadeInItsPlaceWhileItIsUnmounted` has that case.

The wait also came before the node took its kept memory, so sole copies there were *unavailable* from 5 s, and misses for 0.1 s at 10 s.

## The second fix

The node starts at once, and for a lease its heartbeats say that a drive is still to come. An object whose last copy is missing from that node's inventory is then *unavailable*, and not a miss.
An owner that has only just taken over may not know which objects those are, so it treats every unknown key so, as it does for a silent node. Meta servers of `217af9ec` ignore this, and give misses at once.

The tests are `OneThatFailsToOpenDelaysNoStartAndCausesNoMissForALease`, `TheStartDoesNotWaitALeaseForOneThatFails` and `test_a_disk_that_fails_to_open_holds_up_no_other_and_causes_no_early_miss`. They replace one which checked that the start waits.

# A huge put that lost its memory was *unavailable*, and not *busy*

**Found by** a tester. Views held a quarter of a node, a put needed nearly all of the rest, and their namespace went on with small puts.

**Cause.** The node takes memory back from the namespace whose transfers hold the most. It told the writer by resetting its connection, which is how a node that has failed looks.

**Fix.** The node refuses the write as *busy*, as it does when it finds no room.

**Test.** `APutThatKeepsLosingItsMemoryToAnotherNamespaceIsBusy` failed on all 8 seeds before.

**Cost.** A stalled writer keeps its connection until its deadline, though none of the memory. Such a put gives up after three attempts, where it made seven.

## What stayed open at first

If the memory is taken between the last byte and the commit, the owner writes the record, finds no replica, and deletes it again. A put that has had a record never says *busy*, which promises
that nothing was stored, so if its later attempts are refused it ends as *unavailable*. Nothing is lost, and the key is empty. On real processes that was 3 of 12 puts that only just fitted.
`APutThatFirstLosesItsMemoryDuringItsCommitIsStillUnavailable` expects the error.

I weighed two fixes, and tried neither. Sparing a complete replica for the time of a commit would let a tenant that writes again and again keep others' puts out. Saying *busy* after an abort
that the writer heard of looks safe, since no placement named that version, but the simulator's check of promise 2 counts any record as an effect, and would have to allow more.

Without records an abort changes nothing, so such a put is now *busy*: `APutThatFirstLosesItsMemoryDuringItsCommitIsBusy`.

# A node holds a stray replica long after the last fault

**Who found it.** The simulator, in seed 27507808 of `217af9ec`, in a run by a model.

**How it showed.** The check at the end of that run found a replica that should have been dropped.

**The cause.** A stopping node found a replica on its disk damaged, just after it had written its last label. The next process took the replica from that label again. Its version was the current one, and a read would have found the damage anew.

**The fix.** None was needed by then. Kept memory has since gained its own copy of each label, which is made after the node's last read.

**The test.** `NorDoesAReplicaReturnThatWasFoundDamagedAfterItsDisksLastLabel`, which fails on all four seeds without those copies.

# An owner that heard no node said *miss* for healthy objects

**Found by** a review of `d553a18`. After the meta servers were cut off for 16 s, 40 of 40 objects were misses, and second puts replaced them.
An owner that had lost only its streams to the nodes did the same.

**Cause.** A holder counted as away a lease after its stream closed, whichever end was at fault.

**Fix.** `Roster::SilentForALeaseAt` is now the one judge of silence. It counts only time in which this server has been hearing some node.
Each standby also tells its owners, once a second, which nodes it hears, and such a node is not silent. So an owner that is cut off from only some
nodes goes on naming them, and clients that can reach them go on reading.

**Tests.** The stories `AnOwnerThatHasHeardNoNodeTakesNoneForLost` and `AHolderThatAnotherServerHearsIsNotLost` each failed on 8 of 8 seeds
before. Both of the review's scripts now see no miss and no loss.

**Cost.** `Sync` has a new field, of 8 bytes a node. While no node at all is up, objects on silent nodes are *unavailable* and not misses, since that [looks just like
a cut](no-miss-without-nodes.md). After an owner has heard nothing for 2 s, an object whose holders are away is *unavailable* for another lease. While a holder is cut off from its owner alone, puts of its
keys wait, until [the shards have moved](one-link-hid-evictions.md).

# Held disks missed a new pool's changes, and took a `forget` for one

**Who found it.** A tester of the operator's tools, a model.

**How it showed.** After a power cut the ledger was not mounted, and the nodes held their disks. The operator then went back to the old ledger.

- If an empty node had begun the new pool before the others came, all the puts and removes that were made meanwhile were undone.
- If no key had changed, but the operator had run `forget absent`, every disk was emptied.

**The cause.** A held label gives a shard up when that shard's floor has risen. But a change raised the floor only if the log awaited some node, which that of a pool begun by empty nodes does not. And forgetting the nodes that nobody can name raises it with no change.
By reading, a label also ignored every change of a pool that had another number of shards.

**The fix.** In a pool that `init` did not make, each shard's first change leaves a tombstone and raises the floor, to a stamp that is below every sync. So a disk learns of it however late it comes.
A label with another number of shards gives them all up at the first change. `forget absent` leaves the unnamed nodes alone while a node that is up holds a disk.

**The tests.** The stories `NorDoesOneThatComesAfterANewPoolHasBegun` and `ForgettingAbsentNodesCostsAHeldDiskNothing`.

**The cost.** One write to the ledger for each shard in the life of such a pool.

## A second fix for `forget`

It still cost a disk its objects if the disk's node came later, or if it named a node of a pool that empty nodes began. In a pool that `init` did not make, it now raises no floor: the next change does, with its tombstone.
That replaces the exception for nodes that hold disks, and costs one more tombstone in each shard. A field in the marks that tells the two reasons for a floor apart was the other option, and was not needed.
`NorDoesForgettingANodeOfTheNewPool` failed before. A ledger that has no room for that tombstone still has the floor raised at once.

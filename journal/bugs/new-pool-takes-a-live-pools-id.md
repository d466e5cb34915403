# A new pool takes a live pool's id from a reused disk, and the two mix

**Who found it.** A tester of the fixes, a model.

**How it showed.** With no fault, a node with a disk left pool A. It was started with a new meta server on a new ledger, with no `init`, as the chart does. That pool, B, then had A's id.

- When the node was given back to A, A served B's bytes for 10 of its 20 keys, and 10 keys that were never put in it.
- When B's meta server had the address of one that had left A, [A's client went over to B](client-joins-a-pool-at-a-former-address.md), though the ledgers' names differed.

`217af9ec` does neither: this came with [the rules for an empty ledger](../empty-ledgers.md).

**The cause.** After 30 s, `Membership::WipedPool` founds the pool that a disk names, with the same id and generation, though nothing shows that this pool is dead. `Allegiance::StanceTo` and the client's `SamePool` compare only the id.

**The fix.** After the 30 s the servers found a pool with a new id, and take only the number of shards from the disks, which are held as before. A label of another pool takes no marks, since those would make a live pool repair its logs. It gives up each shard that changes instead, by losing its last lease.
Keeping the id, and having nodes and clients compare foundings and ledgers, was weighed. But a wiped pool in a new etcd differs in both, and two pools' ledgers can have one name.

**The test.** `APoolDoesNotTakeItsIdFromADisk` fails on all four seeds without the fix. `AHeldDiskDoesNotUndoAChangeThatWasMadeMeanwhile` is unchanged, and now covers the label of another pool. The tester's three scripts show no harm.

**The cost.** A node with kept memory that comes after those 30 s stays out, as in seed 23002238. If the old ledger then returns, it is not shown to be behind, so the disks of a node that did not run meanwhile serve what the new pool had removed.

**What is left.** By reading, a node that brings a live pool's kept memory to an empty ledger still gives it that pool's id, as it did in `217af9ec`.

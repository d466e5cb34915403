# A new pool takes a live pool's id from a reused disk, and the two mix

**This bug is open.**

**Who found it.** A tester of the fixes, a model.

**How it showed.** With no fault, a node with a disk left pool A. It was started with a new meta server on a new ledger, with no `init`, as the chart does. That pool, B, then had A's id.

- When the node was given back to A, A served B's bytes for 10 of its 20 keys, and 10 keys that were never put in it.
- When B's meta server had the address of one that had left A, [A's client went over to B](client-joins-a-pool-at-a-former-address.md), though the ledgers' names differed.

`217af9ec` does neither: this came with [the rules for an empty ledger](../empty-ledgers.md).

**The cause.** After 30 s, `Membership::WipedPool` founds the pool that a disk names, with the same id and generation, though nothing shows that this pool is dead. `Allegiance::StanceTo` and the client's `SamePool` compare only the id.

**The fix to try.** Give a founding that rests only on disks a new id, with the old one as its parent. Or let it not be the same pool to whoever knows another founding and another ledger.

**The test.** No test yet.

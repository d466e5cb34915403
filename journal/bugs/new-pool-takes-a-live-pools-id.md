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

## The same from kept memory

A node that brought a live pool's kept memory to an empty ledger gave it that pool's id too, as in `217af9ec`. It called itself an orphan because it heard no server of its pool, but with its new `--pool` it dialed none.

It now asks the servers that its memory remembers (`node/control/former_servers`), and is no orphan while one of them has its pool. It stays out of the new pool, and keeps its objects.
Requiring the same server addresses or ledger name was weighed. That would cost a pool its kept memory when its only meta server's machine is replaced.
`test_kept_memory_does_not_give_a_live_pools_id_to_a_new_pool` shows equal ids on real processes without the fix. If the former servers' machines are silent, founding a pool again takes up to 4 s longer.

## What is left

In each case two runs give the same inputs, and need different answers.

| One run | The other | The pool |
| --- | --- | --- |
| A pool's servers and ledger are lost, and its node comes to new ones with kept memory. They must take its id | Those servers are only stopped or cut off, and return | Takes the id |
| A pool is switched off and on. A disk must be served | Meanwhile other nodes served on an empty ledger and removed a key. They are not back yet | Serves the disk |

In the second case, a node that did run meanwhile could tell the old ledger so, if it came back first. That was not built. A disk that was only lent to another pool says the same, so it would empty every disk of an innocent pool. The others' replicas would have to be held instead.

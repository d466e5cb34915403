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

**The cost.** A node with kept memory that comes after those 30 s stays out, as in seed 23002238. If the old ledger then returns, it [learns of the changes from the nodes](../stand-ins.md).

## The same from kept memory

A node that brought a live pool's kept memory to an empty ledger gave it that pool's id too, as in `217af9ec`. It called itself an orphan because it heard no server of its pool, but with its new `--pool` it dialed none.

It now asks the servers that its memory remembers (`node/control/former_servers`), and is no orphan while one of them has its pool. It stays out of the new pool, and keeps its objects.
Requiring the same server addresses or ledger name was weighed. That would cost a pool its kept memory when its only meta server's machine is replaced.
`test_kept_memory_does_not_give_a_live_pools_id_to_a_new_pool` shows equal ids on real processes without the fix. If the former servers' machines are silent, founding a pool again takes up to 4 s longer.

## Silence is no proof

If those servers were only stopped or cut off, the node still called itself an orphan. It now does so only to a server with some tie to them: one of that pool's members has a former server's address, or the node's `--pool` still has a name from before.
To any other it is a stranger, so a new pool can begin without it. It keeps its objects and says what to do.
At first a node with no objects joined after 10 s. A tester, which was a model, showed that this lost a witness, so that the others held all 60 objects once the operator had tied them. Such a node now goes only to a pool that serves. So if every node was moved like this, they need SIGINT or `init`.

This has the cost that was avoided above, but nothing is destroyed. If all meta servers are replaced at new addresses as the ledger is lost, the operator says that it is the same pool by leaving a former address in `--pool`.
A tie by the ledger's name was rejected, since two pools from one recipe have the same.
The tests are `test_kept_memory_does_not_give_a_silent_pools_id_to_unrelated_servers` and the two after it.

## What is left

Two runs give the same inputs. In one, a ledger is lost, and its server and node restart. They must found the same pool again.
In the other, that server is given a second pool's empty ledger, and the first pool's is served again later. The second takes the id: `test_a_new_pool_at_a_stopped_pools_address_has_an_id_of_its_own`.

# Two runs of the model revived a removed version, and the product could do both

**Who found it.** A variant of the model that sends every node a heartbeat as a shard opens, as the product does: see [cheap takeovers](../cheap-takeovers.md#the-model). It had been put aside, untraced, for a form that passed.
The model now has that heartbeat. So most seeds on older pages need the model of `97b29f29`.
With both fixes it passed 65,000 seeds: 40,000 from 10,000,000, and 5,000 from the start of each other kind.

```sh
build-model/metadata-model trace 10032399 KeptIsUnknown
build-model/metadata-model trace 10002232 AsksWhoWasUp
```

## A remove while a kept disk was being listed

**The run.** After a recovery the log ceases to leave tombstones for nameless nodes, by an overflow or by `forget absent`. A disk of the earlier generation then comes, and an operator keeps it.
A key that only this disk has is removed before its inventory has arrived. The remove says *false*, logs nothing, and the inventory brings the object.

**The cause.** No call waits for a disk's inventory, since the log has a tombstone for every dead version on a disk whose label is believed. An order to keep passes over the label, so that reason does not hold.
`--keep-unproved` does warn that removed objects may return. But an operator who then removes them again, to be safe, must be able to rely on that.

**The fix.** When a node reports what an order has kept, the owner counts its inventory as unknown. Misses and changes then wait for it, as after a cold takeover.

**The test.** `ARemoveWhileAKeptDiskIsBeingListedIsNotUndone` read the removed object on all 4 seeds before.
Its first two forms did not show the bug. In one an earlier tombstone was still in the log. In the other the disk had been there since before the checkpoint, and held that back, so every remove logged one.

**What is left.** A remove that is acknowledged before the node's report reaches the owner is still undone. That is about two round trips after the node has entered, and a draft of the story met it behind a link of 400 ms.
A tombstone for every change while the map lists a kept stock would cover that, but only for as long as the map does, and so would be a second rule. The manual says to wait until `status` shows the node up, with its replicas.

## A witness that never served

**The run.** Every holder is cut off. A node comes, is the only witness of a remove, and goes before it has stored or served anything. The ledger is wiped, and the holders return.
Their marks agree, and `recover` asks whether other nodes have *served* since. The true answer is no, and the removed version is proved.

**No rule can win this.** If the meta servers have restarted too, everything that answers is in the same state as in a pool to which that node never came. So only the operator can know, and was asked the wrong question.

**The fix.** `recover` now asks whether any other node has even been up for a moment. And it names those that the servers have heard and that are down, which it did only when the roll was not full.
The model's operator answers that question, and so refuses in more runs than before. That is a further demand on the operator, and not a stronger protocol. The checker forgives nothing new.

| Also weighed | Why not |
| --- | --- |
| Count only a node that has been synced as a witness | It need never have served a read either, and a pool whose only node cannot list could change nothing |
| Call no roll full while a server has counted a later entry than any node has | It would refuse by itself when a server has survived, and is worth building. It needs a new field, and came too late in the round to be tried on many seeds |

**The test.** `TheOperatorIsAskedAboutAWitnessThatNeverServed` shows that the product gets to that question. It failed on all 4 seeds before, for the question's words.

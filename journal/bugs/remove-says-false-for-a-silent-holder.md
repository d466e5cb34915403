# After a cold takeover, a remove of an object whose only holder is silent says *false*

**Found by** the developer of the present metadata, a model, who had to let two stories accept it: see [tests-changed-by-the-new-metadata.md](../tests-changed-by-the-new-metadata.md).

**Cause.** A cold owner has no index, and the ledger has nothing for each object. So only the silent holder knows whether the key exists.

**No fix exists that keeps the other promises.** Take two pools, in one of which the key was put on the silent node. Every server that the owner can hear, and the ledger, are in the same state in both. So the remove gets the same answer in both.

| Answer | Outcome |
| --- | --- |
| *True* | Wrong in the pool that never had the key |
| *Unavailable*, while any such node is absent | Every remove of a missing key would fail until an operator forgets a dead node. That breaks the 11 s of the promises on nodes |
| A record in the ledger for each object | The design that [was replaced](../nodes-are-the-truth.md) |
| ***False*, once the holder has been silent for a lease** | As it is. From that moment a stat says *miss* too, by promise 6, and the version is ended all the same |

So the answer agrees with a read at the moment of its return. What was missing is that the documents said so, which promise 7 now does.

**The other cases.** An owner that has the entry, its own or from a mirror, says *true* to a remove that comes within the lease. After the lease it says *false*, and a stat and a listing lack the key too.
It could say *true* there, but a key that has been a miss for an hour would then be "removed", and the three calls would disagree. So nothing changed at first.

**Tests.** `RemoveWaitsForAHolderThatOnlyTheOwnerBeforeLastKnew` and `RemoveWaitsForAHolderThatOnlyAServerThatHasLeftKnew` allow *false* only after a whole lease.

**Checked** by the lead developer, a model, who did not write this. The two pools are alike to every process that can be heard, so the argument holds. Promise 7 had not said what *false* means, and lost nothing by the new sentence.

## An owner that knows the object now says *true*

That choice was wrong. A caller that erases a user's data asks what its remove ended, and not what a read would have said. With the only holder paused for 16 s, 20 of 20 removes said *false*, and ended objects that would have come back.

A remove and a clear now share one test, `Catalog::IsThereToRemove`: the entry has not expired, and a holder has it or is away. It needs no new message, so older clients get the new answer too. The same script now gets 20 of 20 *true*.
The price is that the first remove of a dead node's object says *true*, until that node is forgotten or runs again. So does one of an object that a silent node has evicted meanwhile.

`OnlyTheFirstRemoveOfItsObjectSaysTrue` and `OnlyTheFirstClearCountsItsObject` failed on all 4 seeds before. The story of the three owners is now `ARemoveSaysFalseOfASilentHoldersObjectOnlyIfItsOwnerNeverKnewIt`.

## What is left

- A node reports a held drive's replicas as lost, like damaged ones, and its inventories leave them out. So the owner forgets them. Marking them as away would last only until the node's next inventory, and was not built. `ARemoveStillSaysFalseOfWhatOnlyAHeldOneHas` shows it.
  We looked again, and left it. The receipts know of such a replica, but only by hashes and only while they have room, and the remove ends the object either way.
- By reading: an owner frees the entries that only absent nodes hold, once those are over 4,096 and over half of the shard's. It is then like a cold one.
- By reading: a put that is aborted leaves an entry that names an absent holder, but not the old version's expiry. A remove then says *true*, though that version may have expired.

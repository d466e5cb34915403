# A `ttl` began before the commit

**Who found it.** A tester of the metadata, a model.

**How it showed.** In a pool with disks, a put of a key that had just been removed waited 1.2 s for etcd. With a `ttl` of 1 s it said *true*, and the key was a miss at once.

**The cause.** The owner fixed the expiry when the writer's request came. The holders had then still to prepare, the standby to hear, and the tombstone to count.

**The fix.** The owner fixes it again as it orders the commit, and tells the standby. Prepared replicas keep the first date, for a later owner that has to finish the commit. Where a later owner hears of two dates for one version, it takes the later.

**The tests.** `AWaitForTheLedgerDoesNotCount` and `NorDoesAWaitForAHolderToPrepare`. The second failed before. The first was rewritten after the fix, and its plant, "a ttl begins before the commit", shows that it can fail.
The tester's script showed harm before, and shows none now.

**A wrong guess.** My first story delayed every answer of the ledger by 1.2 s. The owner then lost its shard, which is how the case below was found.

**The cost.** One more message to the standby for a put that has a `ttl`. Not measured.

## The last round trip

A holder may stall after the order to commit has left. I considered three ways to leave that out of the `ttl` too, and built none.

| Way | Why not |
| --- | --- |
| After a slow commit, set the date again and tell the holders | The first holder's replica may have been read for seconds by then, so the object would outlive its `ttl` by more than the 2 s that are promised |
| Commit with a late date, and shorten it afterwards | If the owner loses power just after it has acknowledged, the object expires seconds late |
| The same, and wait for the holders before answering | A stall in that round trip looks the same to the writer |

Some message is always the last, and the answer to the writer can stall as well. The `ttl` counts from the commit, as the manual says.

## When the shard changes hands

If that happened while the put waited for its tombstone, the next owner found prepared replicas and committed them with the first date. After a stall of 3 s, an object with a `ttl` of 10 s was a miss before 9 s.

| Way | Outcome |
| --- | --- |
| Start the `ttl` afresh at that commit | A holder that was only prepared may return long after the object has expired, and would revive it |
| The same, if every holder says that it is only prepared | My first plan, and wrong: the writer may have made the put good on other nodes meanwhile |
| Never finish a put that has a `ttl` | Its tombstone would end an absent node's version, though no put took effect |
| **Start it again when the writer comes back** | Chosen. Only the writer knows that the put has not been acknowledged, and without one the first date misleads nobody |

The owner names no node for the writer, whose commit then brings the `ttl`. So no message changed. The `ttl` counts from when this owner committed. If a holder shows that the earlier owner had committed, all get that one's date.
A prepared replica whose first date has passed is dropped, and its writer starts again.

**The cost.** If a holder has failed too, nobody knows whether it served the object, or since when. That put now ends as *unavailable*, where it said *true*.

**A second handover** before the writer is back left the first date in place. I saw that by reading, and wrongly took it for rare: a tester, a model, got it for 18 of 120 puts with one SIGTERM in a stall.
A prepared date is now a multiple of 64 ms, and no other is, so any later owner can tell, and ends that put as *unavailable*. A new field in the origin would have been refused by servers of the last release. The story is `NorIsOneWhoseShardChangesHandsAgainBeforeTheWriterIsBack`.

**The tests.** `NorIfTheShardChangesHandsMeanwhile`, `NorIfThatTakesLongerThanTheTtl` and `APutWhoseDateNobodyKnowsIsNotAcknowledged` failed on 8 of 8 seeds before, and `AHolderThatTheNextOwnerCommitsGetsTheDateOfOneThatHadCommitted` on 7.

# A clear's count is short after a handover, though no server failed

**Who found it.** A tester of the core, a model.

**How it showed.** One node could not reach one meta server during a clear, so that server handed its shards over. `clear` said 1,255 of 2,000, and had removed them all. A link that lost large packets gave 38 of 40.

**The cause.** By reading: an object counts only when its retirement ends (`meta/index/clears.cc`), and a handover ends that job. The heir's inventories drop the rest, and nobody counts those. `Clears::Answer` also gives each count once, so a lost answer loses it.

**The fix.** The owner counts first, and logs nothing until the client has come back from hearing that number, or a second has passed. Each answer says how many are left. A client whose shard was interrupted takes the most that any owner expected.
A job that ends between two of its client's calls now keeps its count for a second.

**Attempts.** Counting the rest as the shard is handed over fails, since a closing shard mostly has no call to answer. With the first version, the answer with the count could itself be lost: 371 of 400. A client that has heard no count now asks for a new stamp, and the owner counts again.
By reading, clears that ran together could count an object twice, since a call that was told to wait passed for an interruption. Now only a lost answer or a new owner does.

**The cost.** A further pass over the index, and a round trip, for each shard.

**What that left.** An interrupted count can include an object that was evicted or removed during the clear. That came with this fix, and was first written down as a cost. The count was then short by hundreds, so the fix stays.

**The tests.** The three stories of `ClearCount` failed on 4 of 4 seeds before.

## Too many

The count was too high in two ways, and only one of them was known.

**Objects were counted twice.** An owner reported its progress without waiting for its standby. If it then died, the heir's mirror still had those objects, and the heir counted them again: 489 for 400 objects.
Only the last answer had waited for the standby, and now every one does. `AClearCountsNoObjectTwiceThoughAnOwnerDiesAheadOfItsStandby` failed on all 8 seeds before.
Its first form killed the owner at fixed times in a pool of 16 shards, and failed on only 1 of 4. A shard that finishes soon gives up a stalled standby, and the takeover is then cold.

**An object that something else ends during the clear may be counted.** That stays, and the manual now says so. Take an owner that counts an object and dies. In one run its order to drop arrived, and in another the node had just evicted the object. Nothing that is left tells them apart.
Two removes that run together both say *true* for the same reason.

| Option | Why not |
| --- | --- |
| Count only confirmed drops | That is the count that was short by hundreds |
| Have a remove say *false* of an object that a clear has counted | The clear may fail, and an heir does not know what was counted |

`MayIncludeAnObjectThatIsRemovedMeanwhileButNoneThatItNeverFound` is the old story, and now also bounds the count by the objects that existed.

# A clear's count is short after a handover, though no server failed

**Who found it.** A tester of the core, a model.

**How it showed.** One node could not reach one meta server during a clear, so that server handed its shards over. `clear` said 1,255 of 2,000, and had removed them all. A link that lost large packets gave 38 of 40.

**The cause.** By reading: an object counts only when its retirement ends (`meta/index/clears.cc`), and a handover ends that job. The heir's inventories drop the rest, and nobody counts those. `Clears::Answer` also gives each count once, so a lost answer loses it.

**The fix.** The owner counts first, and logs nothing until the client has come back from hearing that number, or a second has passed. Each answer says how many are left. A client whose shard was interrupted takes the most that any owner expected.
A job that ends between two of its client's calls now keeps its count for a second.

**Attempts.** Counting the rest as the shard is handed over fails, since a closing shard mostly has no call to answer. With the first version, the answer with the count could itself be lost: 371 of 400. A client that has heard no count now asks for a new stamp, and the owner counts again.
By reading, clears that ran together could count an object twice, since a call that was told to wait passed for an interruption. Now only a lost answer or a new owner does.

**The cost.** A further pass over the index, and a round trip, for each shard.

**Still open.** An interrupted count can include an object that was evicted or removed during the clear. That came with this fix, and was first written down as a cost. The count was then short by hundreds, so the fix stays. `IsStillTooHighIfObjectsWentInAnotherWayWhileItWasInterrupted` shows it.

**The tests.** The three stories of `ClearCount` failed on 4 of 4 seeds before.

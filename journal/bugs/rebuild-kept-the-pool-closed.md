# A pool that rebuilt its records stayed closed for too long

**How it showed.** After a loss of the ledger's writes, puts are to wait 13 s, and at most 11 s more. Testers found two ways past that. One node whose inventory never arrived kept the pool closed for good.
And with 400,000 objects puts were out for 25 to 54 s.

**The cause.** [An earlier fix](old-disk-votes.md#with-a-meta-server-failing-too) had the owner wait for any node that was up, so that a long inventory would cost no object. And a shard opened only once all its records were written.

**The fix.** A shard stays closed only while some inventory gets further than it has before. It then takes changes, and for a minute more still believes a late inventory, except about the keys that have been put or removed since.
Meanwhile it says *miss* of no other key. Its records are written while it is open, and its sum is withheld until they are, so a successor goes on where it fails.

A node used to be kept in step for as long as the shard was closed. A successor would then have believed it about a key that was removed just after the opening. So that too now lasts only while its inventory advances, and the shard opens over a lease later.

We first only put a limit of a minute on the wait, which is still not what the documents say. We also tried writing the sum first, but then nothing in the ledger tells a rebuild from damage.

**The tests.** The two `StuckInventory` stories and `ANewPoolTakesChangesWhileItWritesTheRecordsThatItHasRebuilt` failed on all eight seeds before. `ALongInventoryThatMustBeginAgainCostsNoObject` holds the other side.
In one run each, puts were out for 25 s in the audit's `ledger_forgets_no_inventory`, counting the time to notice the loss, and for 19 s in `ledger_forgets_many`, after 228,000 puts. Before, it was over 63 s, and 38 s after 174,000.

**The cost.** An object that only the stuck node holds gives way to a put of its key after those 11 s, and is lost after the minute, or after 16,384 changes to its shard. During that minute a key that is absent gets no *miss*.
A shard that lacks a record through damage stays closed for the minute.

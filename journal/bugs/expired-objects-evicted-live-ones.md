# Objects that had expired evicted live ones

**Who found it.** A tester who recorded clients' calls, a model.

**How it showed.** With no fault, 8,000 puts a second with a `ttl` of 1 s evicted objects that had none, though the live ones filled under half of the pool. So they did under a quota.

**The cause.** [Sweeps were paced](../expiry.md#when-all-expire-together) so that their news would not swamp the owners: at most 128 replicas in 50 ms, which is 2,560 a second on a node. What had expired kept its room meanwhile, and was younger than the live objects.

**The fix.** Only the news is paced. The node drops what has expired at once, 128 in each turn of its loop. An owner needs that news only to free its entry, since it knows the expiry itself.
Each replica that is published also sends the news of two, so the backlog shrinks at any rate of puts.

**An option that was dropped.** Eviction could take what has expired first. But a quota, a repair's room and a drive would each have needed the same rule, and an order of expiries by namespace and tier.

**The test.** `WhatHasExpiredTakesNoRoomAndItsNewsKeepsUpWithPuts`.
The tester's script loses nothing in 600,000 puts. `ManyAtOnceAreFreedAndAreReportedAtTheOwnersPace` replaces a story which demanded that the memory too be freed at the owner's pace.

# A put evicted beside replicas that a drive had already

**Who found it.** A reader of the fixes, a model, suspected that 32 tiny or busy replicas could make a quota evict copies. That rule had [gone since](tighter-quotas-evicted.md), and `CopiesYieldToAQuotaBehindManyThatAreTinyOrBeingRead` passed at once.
A developer, a model, then found the same mistake in the search of a put, whose limit is 1,024. It was shown only in unit tests.

**How it showed.** After reads had taken back all that was saved ahead, one put evicted 4 objects beside 1,100 older copies of 100 bytes. It evicted 49 beside 1,100 older objects that were being read. The drive had room.

**The cause.** [That search](put-after-reads-evicted.md) used the quota's order, which also has copies that no drive has. And a replica kept its place there however often it was read.

**The fix.** The search has an order of its own, of the replicas that a drive has and that are not outgoing. If its first 1,024 must all stay, those that have been used move back, and it looks again after releasing the lock. The quota's rules are unchanged.

**The cost.** About 60 bytes of heap for each replica that is in use and in both tiers.

**The tests.** `SoItDoesBesideManyOlderCopiesThatNoDriveTakes` and `AndBesideManyOlderObjectsThatAreBeingRead` failed before.

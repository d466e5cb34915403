# A clear's count is short after a handover, though no server failed

**This bug is open.**

**Who found it.** A tester of the core, a model.

**How it showed.** One node could not reach one meta server during a clear, so that server handed its shards over. `clear` said 1,255 of 2,000, and had removed them all. A link that lost large packets gave 38 of 40.

**The cause.** By reading: an object counts only when its retirement ends (`meta/index/clears.cc`), and a handover ends that job. The heir's inventories drop the rest, and nobody counts those. `Clears::Answer` also gives each count once, so a lost answer loses it.

**The fix to try.** Count the objects as the clear's tombstone is logged, hand that count over with the shard, and answer with a total that can be repeated.

**The test.** `AClearStillCountsTooFewIfItsShardsAreHandedOver` asserts today's behaviour.

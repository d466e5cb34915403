# A relay that was being read made puts evict last copies

**Found by.** A tester of storage, a model.

**How it showed.** A relay kept 56 MiB of a node while eight threads read it, and puts evicted replicas beside it.

**Cause.** `RelayCache::Shed` passes over a relay that is in use, and `Store::MakeRoom` then evicted.

**Fix.** Beyond the relays' reserve, the longest idle one is ended all the same (`RelayCache::GiveWay`). Its readers are cut off, its filling stops, and the put waits for the pages as it would for a keeper.

**Test.** `RoomTest.ARelayThatIsBeingReadGoesBeforeAnyReplica` had 22 evictions. The script now shows no harm.

**The price.** Those readers ask a holder again. If the pages have not come after 200 ms, the put still evicts.

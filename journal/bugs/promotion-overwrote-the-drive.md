# Reads alone evicted objects from a full drive

**Found by.** The fixer of the other bugs of room, a model. The manual admitted it.

**Cause.** A promotion saved ahead as a put does, and those saves overwrote the oldest objects.

**Fix.** It [saves only to free room](../room-for-copies.md). Beside full drives it takes saved replicas, and then those of its namespace that were promoted earlier and are no longer being read.

**Test.** `RoomTest.PromotionsGoOnBesideAFullDriveAndEvictNothing` had 31 evictions for 50 objects.

**The price.** With full drives and no puts, only about a 16th of memory can hold promoted objects.

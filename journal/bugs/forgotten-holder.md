# A node that came back was told to drop an object's only replica

**Found by** a review of `d553a18`, and by the audit's `last_holder_returns`. A holder is paused and its replica is rebuilt. The owner
changes, and the other holders lose their replicas. When the first one returned, 20 of its 20 objects were dropped.

**Cause.** A lost object's record is kept for 10 minutes only if the owner knows of a holder that is away. A new owner knows what the
replica set says, and the repair had taken the absent holder out of that.

**Fix.** An owner deletes no inherited record as lost until 10 minutes after its takeover (`Upkeep::TidyAway`). Keeping former members in the
replica set would be more exact, but only holders remember that set, and they are the ones that fail here. I did not try it.

**Test.** The story `AHolderThatNoOwnerRemembersBringsItsObjectBack` failed on 8 of 8 seeds before. The review's script now loses 0 of 20.

**Cost.** For 10 minutes after a shard moves, the records of inherited objects that were evicted stay in the ledger, and count in `objects`.
That is at most as many again as the shard held. Their keys are misses, and can be put. Not measured.

# A replica could be committed before its put's tombstone was in the ledger

**Found by** a tester of the metadata, a model, by reading. It was then shown in the simulator: a put of a key that an absent node may hold, a slow write to the ledger, and a holder whose stream is reset.

**Cause.** An inventory's prepared replica is committed if a tombstone names its put, and the owner's table also has the tombstones of its draft. So the new version was readable while nothing durable ended the old one.
Had the owner then died, and the new version been evicted, the absent node would have brought the old one back. That last step was not played out.

**Fix.** While the owner's own put is still preparing, the replica is dropped, as it would have been just before the decision. The writer makes it good.
Committing it later was weighed: it needs a state for a copy that is listed and not yet ordered, to save one write of a replica.

**Test.** The story `APreparedReplicaIsNotCommittedAheadOfItsTombstone` failed on 3 of 4 seeds before.

**Cost.** None that was measured.

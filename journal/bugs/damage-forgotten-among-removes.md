# A damaged replica was not rebuilt if many removes and a takeover came first

**Found by** following a tester's guess about more than 1,024 drops at a takeover.

**Cause.** A new owner takes a missing replica for evicted unless its node lists it as failed. A node listed only the last 1,024 that it had lost to damage or dropped, so ordinary removes
pushed out a damaged one whose repair was still waiting.

**Fix.** The node keeps the two kinds apart, with 1,024 of each.

**Test.** `ADamagedReplicaIsNotForgottenAmongManyRemoves` failed on all 8 seeds before.

**Cost.** Up to 1,024 more entries on a node that finds that much damage.

**What remains,** by reading. Past 1,024 drops, a replica still counts as evicted if it was dropped for a remove that timed out and whose owner died, or when its node joined a new pool that inherits its object.

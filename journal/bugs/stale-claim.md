# A replaced server claimed its old shards in a new pool, and their objects were dropped

**How it showed.** A tester of [the fix for an old disk's vote](old-disk-votes.md) paused a meta server until it was replaced, and woke it as the ledger lost writes. 54 and 63 of 180 objects were dropped.

**The cause.** The first claim to a shard won. The nodes rightly refused the sleeper's tenure, though the true owner had stayed up.

**The fix.** Each server first writes its old epoch into the new map, and 2 s later the one with the highest claims the shard. We did not let a later claim displace an earlier one,
since the loser's records would already be in the ledger, and could bring a removed version back.

**The test.** `AReplacedOwnerThatWakesAsTheLedgerForgetsTakesNothingFromItsSuccessor` failed on all eight seeds before. The tester's case lost nothing afterwards.

**The cost.** A new field in the map. The records are written 2 s later in the 13 s wait, so an owner that first sees the new pool in its last 2 s claims nothing.
A true owner that is itself away for the first 2 s can still lose to a sleeper. Not measured.

# `rangewell init` let a new pool serve while the old one's leases ran

**How it showed.** A review of `d553a18` found it by reading, and the simulator then showed a client reading a version that the new pool had replaced.

**The cause.** `init` took an empty ledger for one that had never held a pool. Only a warning in the documents said otherwise.

**The fix.** Every new pool waits 13 s. Only `rangewell up` and the benchmarks, which have just made their ledger, skip that (`init --just-created`).

**The test.** `APoolThatAnOperatorFoundsInAWipedLedgerWaitsForOldLeases` failed on all eight seeds before.

**The cost.** A first installation serves 13 s later.

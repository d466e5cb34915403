# One server's lost ledger ended calls

**How it showed.** In the audit of `83f8473`, 7 puts of `flapping_owner` ended after 3 to 4 of their 6 s, with "the pool's ledger has lost its quorum". etcd and two of the three meta servers were well.

**The cause.** On `NO_LEDGER` a client asked every server for its map, and went on only if the key had a new owner already. The owner says `NO_LEDGER` after 4 s without an answer, and the others take over after 2 s without a renewal.
So that was usually true. But a renewal that lands while its answer is lost puts off the second and not the first.

**Fix.** Each map also says whether its server is confirmed. If any is, the ledger is not lost, and the put, remove or lookup tries again. When the ledger is really lost, no server is confirmed after 1.75 s, so calls still fail at once from 4 s on.
`OneServersLostLedgerEndsNoCallWhileAnotherIsConfirmed` failed on all 8 seeds before. The audit's scenario passed once just before the fix, so a pass of it shows little.

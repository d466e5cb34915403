# A drive that came back stopped a pool without a ledger, and a drain left a held one behind

**Who found it.** A tester of the fix that [holds silent drives](../drives-in-doubt.md), a model.

**How it showed.** With the ledger locked, a drive stalled for 12 s and recovered. 25 s later no read worked on any of three nodes. That came with the fix.
And a drain whose node had a held drive said that all 600 replicas were moved, and left 352. Before the fix they were destroyed instead.

**The causes.** To have a drive judged, its node gives up its leases and its votes, and no owner could give them back. Two votes of three renew nobody's lease. Held replicas were in no count that a drain looks at.

**The fix.** A drive stays held until every shard's owner has given the node a lease within the last heartbeat. A draining node counts what is held among its replicas, and is not empty while a drive is away.

**The tests.** `OneThatAnswersWhileTheLedgerIsAwayStaysHeldAndStopsNoRead` and `ADrainWaitsForOneThatIsHeld`.

**A second fix.** If the ledger failed in the three seconds before a drive was taken back, or during that, the node still lost its votes. It now keeps them, since a vote says only which view it was last leased under.
`OneThatAnswersJustAsTheLedgerFailsStopsOnlyItsOwnNodesReads` asserted the failed read before.

**Still open.** That node has no lease of its own until the ledger is back. Closing that needs leases that leave one drive out.

**The cost.** A drive's objects stay misses for as long as one shard has no owner. A node with a dead drive must be restarted without it before it can be drained.

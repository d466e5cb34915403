# A drive that came back stopped a pool without a ledger, and a drain left a held one behind

**Who found it.** A tester of the fix that [holds silent drives](../drives-in-doubt.md), a model.

**How it showed.** With the ledger locked, a drive stalled for 12 s and recovered. 25 s later no read worked on any of three nodes. That came with the fix.
And a drain whose node had a held drive said that all 600 replicas were moved, and left 352. Before the fix they were destroyed instead.

**The causes.** To have a drive judged, its node gives up its leases and its votes, and no owner could give them back. Two votes of three renew nobody's lease. Held replicas were in no count that a drain looks at.

**The fix.** A drive stays held until every shard's owner has given the node a lease within the last heartbeat. A draining node counts what is held among its replicas, and is not empty while a drive is away.

**The tests.** `OneThatAnswersWhileTheLedgerIsAwayStaysHeldAndStopsNoRead` and `ADrainWaitsForOneThatIsHeld`.

**Still open.** If the ledger fails in the three seconds before a drive is taken back, or during that, the node still loses its votes, as one does that restarts just then. Closing that needs leases that leave one drive out.

**The cost.** A drive's objects stay misses for as long as one shard has no owner. A node with a dead drive must be restarted without it before it can be drained.

# A short loss of the ledger's writes went unnoticed, lost puts and undid a remove

**How it showed.** A tester of [the fix for an old disk's vote](old-disk-votes.md) rolled a SQLite ledger back by 10 to 20 ms under running servers.
Ten of ten acknowledged puts were lost, and in another run a removed object came back.

**The cause.** A loss was noticed by the revision or the map, and the servers saw the revision only at beats and polls. The owner's next group of records was refused, since its count of groups had gone back.
It took that for an expulsion, and its successor loaded the old records.

**The fix.** Each member's count of groups now lies among the cells that are polled. A count below the one that had landed before the poll began is proof of a loss, since nobody else writes it, and a new pool inherits.
A log that finds its count too low keeps trying until then. A count is written twice over in its cell, so that a damaged one proves nothing.
We did not rely on the groups' revisions: other servers' beats make up for a short loss before the owner looks, and an owner may write nothing more.

**The tests.** `ALossOfWritesThatTheRevisionDoesNotShowCostsNoObjectAndBringsNoneBack` failed on all eight seeds before. `AFlippedBitInACountOfWritesEndsNoPool` guards against a false alarm.
The tester's two cases did no harm afterwards.

**The cost.** The count's key and value changed. A poll reads two small cells for each member instead of one. Not measured.

## When the owner fails too

**How it showed.** The fix above left it open. If the owner failed before its next poll, no server knew of the loss, and its puts and removes were undone.

**The fix.** The nodes are witnesses. Each order to publish, and each pulse, carries the server's count of groups, and each node tells every server the latest counts that it has heard. So the loss is found while the dead member's count
is still in the ledger, before anyone takes its shards over. No node heard of a delete, so a retirement now ends only when one has: three are told, and three more every 50 ms (`meta/witnesses`).
Noticing would have cost the dead owner's shards whole, so the new pool now [gets its records from the nodes](old-disk-votes.md#with-a-meta-server-failing-too).

**The tests.** `ALossOfWritesThatOnlyADeadOwnerCouldNoticeCostsNoObject` failed on all eight seeds before, and `ALossOfWritesThatOnlyADeadOwnerCouldNoticeUndoesNoRemove` on five.
The audit's `ledger_forgets_unseen`, which lost 5 of 5 new objects, had no violation in one run.

**The cost.** A remove takes one more round trip to a node. A node's pulse has about 14 bytes for each meta server. Not measured. A loss of this kind now costs a new pool's 13 s, and every object if the servers then stay down for over 8 s.

**Still open.** The ledger forgets a write, the owner dies, and every node that it had told is dead or silent for the 2 s until the takeover. For a remove, the others then see exactly what they would if it had never been finished,
and must serve the object. More witnesses would only move that line. A witness that returns later could still end the pool, but by then the successor may have said *miss*, or taken a put of the key, so we do not listen to it.
`ALossOfWritesThatNoLiveProcessKnowsOfStillCostsItsObjects` shows the lost put.

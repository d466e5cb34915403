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

**Still open.** If the owner also fails before its next poll, and nobody else saw a revision that was lost, no server knows of the loss, and those puts and removes are undone.
Only a witness outside the ledger could tell, such as the nodes, if each publish and drop carried the count and successors checked it. We did not build that.
It would not be enough to notice the loss: the dead owner's shards would then be dropped whole, where now a few puts are. And no node hears of a delete, which is a remove's last step, so each remove would need one more round.
[The guard](old-disk-votes.md) now takes away the one way in which etcd loses writes by accident. What is left is an etcd without it, or a ledger that is rolled back by hand.
`ALossOfWritesThatOnlyADeadOwnerCouldNoticeStillCostsItsObjects` shows the lost put.

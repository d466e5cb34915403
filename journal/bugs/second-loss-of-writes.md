# A second loss of the ledger's writes, while the new pool waited, dropped everything

**How it showed.** A tester of [the fix for an old disk's vote](old-disk-votes.md) rolled the ledger back twice, 5 s apart, with every server and node up. All 60 objects were dropped.

**The cause.** A server's legacy was used up as it was written, and the third pool inherited from the second, which no node had joined.

**The fix.** The legacy is kept until a pool has settled, and a pool that is not known to have settled passes on what it inherits. The nodes' rule is unchanged, so a wrong guess brings nothing back.

**The tests.** `ALedgerThatForgetsAgainWhileTheNewPoolWaitsCostsNoObject` failed on all eight seeds before. `ALedgerThatForgetsThatTheNewPoolHasSettledCostsNoObject` passed before, and holds the other side.
The tester's case lost nothing afterwards.

**The cost.** The copy of the records stays in memory for the whole wait. Not measured.

**Still open.** A node keeps a shard only if it hears of the pool within a lease of its owner's last confirmation. So a second loss in the last 4 s or so of the wait still drops everything.
Counting from the second pool instead would be wrong: a node that slept cannot tell that that pool never served a remove.
`ALedgerThatForgetsAgainJustBeforeTheNewPoolSettlesStillCostsItsObjects` shows it.

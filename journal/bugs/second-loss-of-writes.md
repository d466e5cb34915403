# A second loss of the ledger's writes, while the new pool waited, dropped everything

**How it showed.** A tester of [the fix for an old disk's vote](old-disk-votes.md) rolled the ledger back twice, 5 s apart, with every server and node up. All 60 objects were dropped.

**The cause.** A server's legacy was used up as it was written, and the third pool inherited from the second, which no node had joined.

**The fix.** The legacy is kept until a pool has settled, and a pool that is not known to have settled passes on what it inherits. The nodes' rule is unchanged, so a wrong guess brings nothing back.

**The tests.** `ALedgerThatForgetsAgainWhileTheNewPoolWaitsCostsNoObject` failed on all eight seeds before. `ALedgerThatForgetsThatTheNewPoolHasSettledCostsNoObject` passed before, and holds the other side.
The tester's case lost nothing afterwards.

**The cost.** The copy of the records stays in memory for the whole wait. Not measured.

## Late in the wait

**How it showed.** The fix above left it open. A node keeps a shard only if it hears of a pool within a lease of its owner's last confirmation, so a second loss 9 to 13 s after the first still dropped everything.
So did one just after the new pool had settled, before the nodes joined it.

**The fix.** An owner's tenure now goes on when it inherits its shard. Once the shard's records are written and a node is in its registry, any successor is bound as in the old pool: it must attach that node, or wait 11 s, before it removes
anything. So from then on the heir's pulses count as the owner's, though the node has not joined. A legacy is kept for each shard until that is loaded.
A pool no longer names the one that it inherits from, which was a guess. The tenure decides alone, and a count of such pools ranks the offers.

Simply counting from the second pool would be wrong: a node that slept cannot tell that that pool never served a remove. Our first try still failed when a node joined the second pool just as it ended, since joining made it forget its last confirmation.

**The tests.** `ALedgerThatForgetsAgainJustBeforeTheNewPoolSettlesCostsNoObject` and `ALedgerThatForgetsAgainAsTheNodesJoinTheNewPoolCostsNoObject` failed on all eight seeds before.
A slip in a merge made the fix depend on `--shedding on`, so the first now runs with both settings.
`AnHeirThatSleptThroughARemoveBringsNothingBackAfterASecondLoss` holds the other side.

**The cost.** The map, `Attach` and the pulse have changed. Until a node joins the new pool, each pulse to it has 8 bytes for each shard. Not measured.

A throw-away story made random losses, 1 s or more apart, on 1,600 seeds. The 1,200 with pauses, restarts and removes as well gave no wrong answer. Of the other 400, one lost two shards,
which were changing hands as the ledger forgot.

## As the new pool settles

**How it showed.** With other dice, `ALedgerThatForgetsAgainAsTheNodesJoinTheNewPoolCostsNoObject` failed. Of 199 seeds it failed on 9.

**The cause.** A shard that is not loaded yet has no objects, so an heir took it for one that had never served, and handed it over at once if another server was preferred. The nodes knew only the heir's tenure.

**The fix.** An heir hands a shard over as any owner does: once the nodes have reported, and the next owner has a mirror.

**The tests.** That story now passes on all 199 seeds. `AnHeirKeepsItsShardsUntilTheNodesHaveJoinedTheNewPool` failed on all eight before.

**The cost.** Such a handover comes a little later. Not measured.

## As any shard changes hands

**How it showed.** The fix above left it open. From when the old owner let go until the new one had attached the nodes, nobody had both the records and a tenure that the nodes knew.

**The fix.** The new pool now [gets its records from the nodes](old-disk-votes.md#with-a-meta-server-failing-too), whoever owned the shard. The legacies, offers and tenures of this page are gone, and its stories are unchanged.
A node stays in step while the new pool waits, because each server tells it when the pool was last seen unsettled with the node in that server's registry.

**The test.** `ALedgerThatForgetsAsAShardChangesHandsCostsNoObject` failed on all eight seeds before.

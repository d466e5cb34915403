# Every stall of the ledger gave shards to a meta server that no node reached

**How it showed.** A tester stalled the ledger for 2.5 s beside [such a server](unreachable-meta-server.md). Each time, puts in a third of the shards timed out for 3 s afterwards.

**The cause.** A server that is not confirmed says in its beat that it could serve with no nodes. So after a stall everyone says that once, and nobody seemed better off than the one that was cut off.

**The fix.** Another member counts as having no nodes only once its beats have said so for 2 s.

**The test.** `AStallOfTheLedgerGivesNoShardToAServerThatFewNodesReach` failed on seven of eight seeds before. The tester's script now shows no harm.

**The cost.** A server that is cut off stands in 2 s later when all the others lose their nodes.

# Mending a stray etcd member emptied the pool

**How it showed.** A tester gave one meta server a `--ledger` that named one member only, and started that member as a cluster of its own. The nodes rightly ignored the server.
When the member was replaced as the documents say, the server founded a new pool over the live one, and 60 of 60 objects were lost.

**The cause.** A server that had once given a pool up for over took its return for a restore from a backup, whatever the ledger said.

**The fix.** `meta/past_pools` keeps the furthest revision of each such pool. The server joins it again if it has certainly been shown another ledger meanwhile, if the pool's ledger is
back at that revision or later, and if the nodes have not joined a later pool. It has been shown another if it read one without the pool, or if a beat was refused for a member that the map still lists.

**The tests.** `AServerThatWasShownAnEmptyLedgerForAWhileRejoinsItsPool` failed on all eight seeds before. `AnEmptyLedgerThatAnswersSomeCallsCostsNothing` has the member behind a load balancer, and
`APoolThatTheNodesHaveLeftDoesNotComeBack` holds the last condition. The tester's script now shows no harm.

**The cost.** None is known.

**Not covered.** If every meta server sees only the empty ledger for 13 s, that is a wipe, for all that anyone can tell. List all of etcd's members in `--ledger`.

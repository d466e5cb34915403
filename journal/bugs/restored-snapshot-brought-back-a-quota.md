# A restored snapshot did not halt the pool, and a lifted quota evicted

**Found by.** A tester of the operator's tools, a model.

**How it showed.** The hosts of etcd and the meta servers booted from a snapshot that was older than `quota team none`. The pool served, and 436 of 500 objects were evicted.

**Cause.** A quota is only in the map, which no mark covers. Every heartbeat has the node's revision of the quotas, but a later one than the map's was ignored.

**Fix.** It is a doubt, as a mark is. The server evicts nothing until a fresh poll has ended, and halts the pool if the map is still behind. `recover` already takes the latest quotas from the nodes.
A node forgets its revision as it enters a generation. Otherwise one that had missed a recovery would halt the pool again, over quotas that the operator has been shown.

**Dropped.** Using the doubts of `Grants`. Nodes learn of a quota before the other servers do, so each change would have stopped those servers' leases and misses for a poll.

**Tests.** `NorDoesASnapshotOfTheLedgerAndEveryServer`, and the tester's script.

**Cost.** Such a restore now needs `rangewell recover`, as the manual always said. So does a pool in which this has already happened, if a node still remembers the later quota.

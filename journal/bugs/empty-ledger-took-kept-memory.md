# A server on an empty ledger made nodes drop their kept memory

**Found by** a tester of the operator's tools, a model.

**How it showed.** Nodes with kept memory started 12 s before their meta servers, which ran for 2.5 s on an empty ledger. Every node dropped everything within a second.

**Cause.** A node that hears only strangers takes that for a move to another pool. It counted its patience from its own start, and a server on an empty ledger is a stranger until it has adopted the nodes' pool.

**Fix.** Only a pool whose map `init` wrote is such an order, and the patience counts from when its servers began to answer.

The same mistake was in the ranking of pools. One that a server has founded has no date, so any pool that `init` once made outranked it, even if a server had only founded that again on a stale node's word.
Now it takes a map that `init` wrote. [empty-ledgers.md](../empty-ledgers.md) has the costs.

**Tests.** `KeptMemoryOutlastsServersThatStartLateOnOne` and `APoolThatIsFoundedAgainOnAStaleNodesWordEmptiesNoOtherNode` each fail on all four seeds without the fix. The tester's script shows no harm.

# `recover --keep-unproved` destroyed the running pool, and its plan did not say so

**Found by.** A tester of the operator's tools, a model.

**How it showed.** A pool that had once been emptied with `init --replace` was installed afresh with the same id. One old disk came late and halted it. The plan listed only that disk, and all 200 objects of the three running nodes were then dropped.

**Cause.** The next map took `first_kept` from the stock with the highest generation, though that was of another line. Whatever is below `first_kept` was left out of the plan, and emptied.

**Fix.** Only maps give `first_kept`. What a map's `first_kept` will empty is now listed in the plan too. A plan is also void if that number, the shards or the quotas have changed by the time that it is carried out.

**Dropped.** Letting a lease decide which line is the pool's. Nodes that a dead-named server polls beyond a partition look the same, and have missed changes.

**Tests.** `Decision` in the unit tests, and the tester's script.

**Cost.** If the ledger is lost together with every meta server's memory, replicas from before an `init --replace` are unproved, and need an order. They used to be emptied without one.

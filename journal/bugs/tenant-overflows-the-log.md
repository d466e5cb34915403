# One tenant's changes overflow the log that all share

**[Receipts](../receipts.md) fixed this.** The rest of this page is from before them.

**Who found it.** A tester, a model, suspected from the code that a loop of `clear` could overflow the log, and that one tenant could take all of a shard's 64 clears. Another model tried both in the simulator.

**How it showed.** Neither did harm. A namespace has one tombstone in the head however often it is cleared (`ATenantsLoopOfClearsCostsNoOtherAnObject`). It also has only one clear at a time, and another's gets through among 100 that keep clearing (`AClearGetsItsTurnAmongManyNamespacesThatKeepClearing`).
But a loop of removes does overflow the log, and an absent node then drops another tenant's only replica. By reading, so would clears of over 31 namespaces in turn. With the default settings it takes about 63,000 tombstones in one shard.

**The cause.** A shard has one log and one base, and a tombstone has only its key's hash, not its namespace.

**Options.** None was built.

| Option | Why not yet |
| --- | --- |
| Refuse changes when the log is full | A dead node would then stop a busy pool's puts until an operator forgot it |
| Refuse only the namespace with the most tombstones | The same, for the main tenant |
| A base for each namespace | This is the real fix. It needs namespaces in tombstones, batches that are compacted and not dropped in order, and the same in checkpoints, marks and holds |

**The tests.** `NorDoItsRemoves` shows the fix. `ButItsRemovesStillDoOnceTheLogOverflows` had a holder that went together with the only server, and still stands, as `ButOtherKeysStillCostANodeThatWentTogetherWithEveryServer`.

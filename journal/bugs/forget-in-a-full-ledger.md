# `forget` emptied a held disk if the new ledger was full

**Who found it.** A fixer, a model, by reading.

**How it showed.** In the simulator, a pool began in an empty ledger, which was 92% full. An operator forgot a node, and no key changed. Back under its own ledger, a held disk had lost its objects.

**The cause.** A full log lets forgotten nodes go at once, so that changes need no tombstones for them. That raises the floor, which a held disk takes for a change.

**The fix.** They stay until the shard's first change. That needs a tombstone anyway, so nothing more is refused.

**The test.** `NorIfTheNewLedgerIsFull`.

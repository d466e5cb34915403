# The old ledger could be served again after a recovery

**Found by.** A tester, a model, in an earlier round. It was a known issue.

**How it showed.** A meta server that was given the old ledger after a move served from it, if only new nodes reached it.

**Cause.** Nothing in the old ledger said that the pool had left.

**Fix.** `recover` writes a halt into it, after its fence and before the new map. The plan names it. It learns the address from the nodes, to which each server sends its `--ledger` with the view log's mark: the servers have been restarted by then, and an empty ledger knows nothing.
It writes only where it finds the same pool in an earlier generation.

**Dropped.** A flag for the old address would be left out by just the operators who need it.

**Test.** `ARecoveryRetiresTheOldFileSoThatNoNewNodeRevivesIt`.

**What remains.** An old ledger that `recover` cannot reach is as before: `ANewNodeStillRevivesTheOldFileIfTheRecoveryCouldNotReachIt`. Drives' labels do not keep the address.

**Cost.** `recover` waits some seconds for an old ledger that does not answer.

# Repairs make a quota evict whole objects, if the owner has heard of no node with a disk

**This bug is open.**

**Who found it.** A tester of the fixes, a model.

**How it showed.** One of three nodes had a disk. It died with the meta server, which was started again. With no put, the repairs cost 245 of 800 objects both copies, though the nodes were half empty. If only the node died, nothing was lost. `217af9ec` has it too.

**The cause.** `Reconciler::OrderRepair` learns whether the pool has disks from the heartbeats that this server has had. So the copies count in full, though they replace replicas that were on a disk, and the quota evicts the oldest objects on both nodes.

**The fix to try.** Learn it from the ledger, which knows of absent nodes' disks. Or treat every copy as one that may replace a replica on a disk.

**The test.** No test yet. One with 300 objects, which looked 3 s after the repairs had begun, saw no eviction.

# Repairs make a quota evict whole objects, if the owner has heard of no node with a disk

**Who found it.** A tester of the fixes, a model.

**How it showed.** One of three nodes had a disk. It died with the meta server, which was started again. With no put, the repairs cost 245 of 800 objects both copies, though the nodes were half empty. If only the node died, nothing was lost. `217af9ec` has it too.

**The cause.** `Reconciler::OrderRepair` learns whether the pool has disks from the heartbeats that this server has had. So the copies count in full, though they replace replicas that were on a disk, and the quota evicts the oldest objects on both nodes.

**The fix.** A server that has heard of a disk tells the nodes in every heartbeat, and a node remembers it. It then charges every copy alike, whoever ordered it.

**An option that was dropped.** If copies yielded in every pool, a namespace in one without disks could stay over its quota after each repair.

**The test.** `NorDoRepairsThoughNoRunningServerHasHeardOfADisk`. An earlier try with 300 objects on real processes, which looked 3 s after the repairs had begun, saw no eviction.

## The second fix

A node that had started since the last such server stopped did not know. So the pool's map now keeps the fact. The story's odd seeds used to assert the wrong behaviour, and now assert the right one.

The first try also sent every node a heartbeat at once. That gave three other stories new runs, which failed, one of them with [a real false miss](false-miss-as-an-unlisted-node-restarts.md).
The other two met [an emptied disk](disk-left-out-for-two-seconds.md) and a random write error. The extra heartbeat is left out, since the next one comes within a second.

A wipe of the ledger still loses the fact, if no running process has heard of a disk. But it then loses the quotas too.

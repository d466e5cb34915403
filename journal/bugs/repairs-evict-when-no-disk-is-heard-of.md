# Repairs make a quota evict whole objects, if the owner has heard of no node with a disk

**Who found it.** A tester of the fixes, a model.

**How it showed.** One of three nodes had a disk. It died with the meta server, which was started again. With no put, the repairs cost 245 of 800 objects both copies, though the nodes were half empty. If only the node died, nothing was lost. `217af9ec` has it too.

**The cause.** `Reconciler::OrderRepair` learns whether the pool has disks from the heartbeats that this server has had. So the copies count in full, though they replace replicas that were on a disk, and the quota evicts the oldest objects on both nodes.

**The fix.** A server that has heard of a disk tells the nodes in every heartbeat, and a node remembers it. It then charges every copy alike, whoever ordered it.

**An option that was dropped.** If copies yielded in every pool, a namespace in one without disks could stay over its quota after each repair.

**The test.** `NorDoRepairsThoughNoRunningServerHasHeardOfADisk`. An earlier try with 300 objects on real processes, which looked 3 s after the repairs had begun, saw no eviction.

## Still open

A node that has started since the last such server stopped does not know. The story's odd seeds record that.

[A patch](disks-in-the-map.patch) keeps the fact in the pool's map, and passed that case. It is left out, since its further write and heartbeat gave three other stories new runs, which failed, and there was no time to mend those:

| Story | What happened |
| --- | --- |
| `AMemberThatTheOwnerHasNeverListedIsAwaitedWhenItStartsFromItsDisk` | A false miss, just before the node's replica was recovered. The cause is not known |
| `MayBeLeftOutOfOneStart` | The disk was emptied, probably as [here](disk-left-out-for-two-seconds.md) |
| `ADrainUsesTheFreeRoomOfDrivesThatNoPutHasUsedLately` | A random write error rested a drive, so the drain had no room. The story does not allow for that |

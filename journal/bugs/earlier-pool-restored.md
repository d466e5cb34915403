# A backup of an earlier pool brought removed objects back

**How it showed.** A tester paused a holder for the whole life of a later pool, and then restored a backup of the earlier pool's ledger, without `init --replace`, and restarted the meta servers.
The holder woke, and objects that the later pool had removed were read again: 22 in the audit's `earlier_pool_restored_cold`.

**The cause.** Only a running server remembered that a pool was over. The backup was later than anything that the sleeper had heard of, so its revision showed nothing. The other nodes took the
earlier pool for a successor of their own, and joined it.

**The fix.** Each node says how long ago it was last in its pool's service (`meta/proof`). If a node of another pool in the same ledger served well after any of this pool's, the pool is *overtaken*: it attaches no node, says no *miss*,
and after 4 s a new one takes its place. Those 4 s let a node refuse a pool that merely lives beside its own. A node that has been out of service for a lease proves a ledger only after 2 s, so the sleeper cannot get in first.

A list of the pools that each node has left would be exact, but misses a later pool whose nodes are all new. So the times decide, and a list only guards the other side: a map names the pools that are known to be earlier, and their nodes never end it.

The same fix keeps the objects when the ledger forgets a whole pool as every server fails. They were all dropped.

**The tests.** `ABackupOfAnEarlierPoolBringsNothingBackFromANodeThatSleptThroughTheLaterOne` and `ALedgerThatForgetsAWholePoolAsEveryServerFailsCostsNoObject` failed on all eight seeds before.
`ANodeOfAnEarlierPoolThatWakesAsTheServersRestartEndsNoPool` holds the other side. The audit's scenario had no violation afterwards, in one run.

**The cost.** The map and the node's pulse each have a new field. Servers that were stopped cleanly for over 10 s serve 2 s after they start, as after a crash.
A pool that began with none of its predecessor's nodes is ended by mistake if a node of that predecessor, asleep ever since, wakes just as every server restarts, and the pool's own nodes are all silent for 4 s. [That was fixed later](stranger-ends-a-pool.md).

**Still open.** Every node of the later pool is gone or silent as the servers start on the backup, or the backup is restored at a wholly new address, where those nodes take it for a stranger's. In the first case nobody is left who has heard of the later pool,
and the servers and the sleeper see just what they would after a plain outage, when they must serve the object. For the second no fix was tried. `ABackupOfAnEarlierPoolIsStillServedIfEveryNodeOfTheLaterOneIsGone` shows the first.

# An etcd member that voted with an old disk had the nodes drop everything

**How it showed.** The audit's `old_disk_votes`: one member misses some writes, a second comes back with an old disk while the third is down, and the two elect a leader.
The ledger's revision goes back, the meta servers take that for a restore, and 75 of 75 intact objects were dropped.

**The cause.** etcd trusts its disk, so the ledger did lose writes. But the owners and the nodes still knew everything, and we threw that away.

**The fix.** A new pool still begins, but it *inherits* (`meta/legacy`). While it waits for the old leases, each owner that stayed up claims its shards and writes their records again from memory.
An owner might have been replaced without knowing it, and would then bring removed versions back. So a node keeps a shard's objects only if that very owner had it attached, and was
confirmed, less than a lease before the node heard of the new pool. A successor would have had to attach the node, or to wait 11 s, before it removed anything.
A restore from a backup still drops everything, as promised. It is told apart by etcd's Raft log, which a restore begins afresh, and a mistake either way gives no wrong answer.
When the third member comes back with the history that the others lost, [it is not believed](stray-etcd-member.md).

We also weighed a guard around etcd that would keep such a member from voting. It needs a witness outside etcd, and must still let a wiped or restored cluster start. We did not build it.

**The tests.** `ALedgerThatForgetsItsLatestWritesCostsNoObjectAndBringsNoneBack` failed on all eight seeds before.
`AnOwnerThatSleptThroughARemoveBringsNothingBackAfterTheLedgerForgetsIt` holds the node's rule. The audit's `old_disk_votes` and `ledger_disks` had no violation, in one run each.

**The cost.** Puts wait 13 s, and reads fail for the last few of them. A server that loses its shards first copies their records, which takes a pass over them. Not measured.

**Still open.** The member does vote. If the ledger was without a quorum for more than about 8 s before that, or a shard's owner did not stay up, those objects are still dropped:
nothing is left that could show that no version was removed meanwhile. `ALedgerThatForgetsAfterALongOutageStillCostsItsObjects` shows it.

# An etcd member that voted with an old disk had the nodes drop everything

**How it showed.** The audit's `old_disk_votes`: one member misses some writes, a second comes back with an old disk while the third is down, and the two elect a leader.
The ledger's revision goes back, the meta servers take that for a restore, and 75 of 75 intact objects were dropped.

**The cause.** etcd trusts its disk, so the ledger did lose writes. But the owners and the nodes still knew everything, and we threw that away.

**The fix.** A new pool still begins, but it *inherits*. (How it does that [has changed since](#with-a-meta-server-failing-too).) While it waits for the old leases, each owner that stayed up claims its shards and writes their records again from memory.
An owner might have been replaced without knowing it, and would then bring removed versions back. So a node keeps a shard's objects only if that very owner had it attached, and was
confirmed, less than a lease before the node heard of the new pool. A successor would have had to attach the node, or to wait 11 s, before it removed anything.
A restore from a backup still drops everything, as promised. It is told apart by etcd's Raft log, which a restore begins afresh, and a mistake either way gives no wrong answer.
When the third member comes back with the history that the others lost, [it is not believed](stray-etcd-member.md).

**The tests.** `ALedgerThatForgetsItsLatestWritesCostsNoObjectAndBringsNoneBack` failed on all eight seeds before.
`AnOwnerThatSleptThroughARemoveBringsNothingBackAfterTheLedgerForgetsIt` holds the node's rule. The audit's `old_disk_votes` and `ledger_disks` had no violation, in one run each.

**The cost.** Puts wait 13 s, and reads fail for the last few of them. A server that loses its shards first copies their records, which takes a pass over them. Not measured.

## After a longer outage

**How it showed.** The member still voted. If the ledger had been without a quorum for more than about 8 s, or a shard's owner did not stay up, the objects were still dropped: 75 of 75 in the
audit's `old_disk_votes_later`.

**Why the pool cannot mend that.** An owner and its nodes see the same thing whether the ledger was down, or they were cut off from it while a new meta server with a new node took over and removed a key.
If those two then die, and the ledger forgets them, nobody is left who knows. Keeping the objects would bring that key back.

**The fix.** The ledger must not forget, so the member must not vote. `rangewell guard` holds it back until a majority of the others each answer a linearizable read, and so have everything that it may have
forgotten. With no such majority it waits for all the members. They then start in the order of their logs, which the guards read from etcd's files, until they are just a quorum, so the latest log wins.
That also starts a new, wiped or restored cluster. A disk that is provably as etcd left it, in the same boot, starts at once, so a majority that only crashed resumes as before.
`rangewell up` and `deploy/etcd` use it. [docs/operations.md](../../docs/etcd.md#etcds-guard) has its use.

We weighed letting the member vote after a timeout, which only moves the bug, and asking the meta servers how far the ledger had gone, which fails when they restart too.

**The tests.** `test_a_member_with_an_old_disk_waits_for_the_one_that_has_the_latest_writes` restarts the only meta server as well, with and without reboots. Both cases fail if the guard lets the member start. `GuardRule` has the rule's cases.
A copy of the audit that starts etcd through the guard had no violation in `old_disk_votes`, `old_disk_votes_later` and `ledger_disks`, in one run each.

**The cost.** Availability. While one member of three is down, a reboot of another, or a new container for it, stops the ledger until the first is back or an operator overrules the guard. Before, two were enough.
A disk that was rolled back looks just like one that was not, so nothing on that machine can avoid this. A cluster's first start needs every member too.
After a power cut they start in turn: once, with TLS on a busy machine, puts still failed 5.2 s after all three were back.

**Three holes in the guard.** A tester copied old files over a member's own while it ran, and then restarted it. The note was written from those files, the member voted, and 60 of 60 objects were lost. The process that writes the note
now follows the log ten times a second, and vouches only for a log that ends where it has got to. `test_files_that_were_put_back_while_etcd_ran_are_not_trusted` shows it.
Another tester replaced the disk while its guard waited, and the guard went on claiming the first disk's log: 60 of 60 again. It now reads the log each second, and once more before it starts etcd.
`test_a_disk_that_is_replaced_while_the_guard_waits_is_judged_afresh` shows that.
A third renamed a copy of the log over the log itself. etcd wrote on to the file that had lost its name, while the guard followed the copy, and vouched for it: 60 of 60. The guard now keeps the file open, as etcd does.
`test_a_copy_that_was_renamed_over_the_log_while_etcd_ran_is_not_trusted` failed before, and the tester's case lost nothing afterwards.

## With a meta server failing too

**How it showed.** The fixes above left it open. A shard whose owner did not stay up was dropped, however short the outage.

**The fix.** The records now come from the nodes, and not from the owners' memory, which takes away the legacy, the offers and the tenures (`meta/salvage`). A node is *in step* if a confirmed owner had it attached less than a lease
before the takeover, or before it heard of the new pool. No remove can have been acknowledged without it, so its replicas are taken for objects. Until every registered node has reported, or for 11 s, the shard says no *miss* and takes no change.

An aborted put waits for no holder, so a node in step may have a replica that never was an object. Hence a put now ends by telling its holders that the version is *live*, and only those are believed.
And just after a takeover, a remove of a key that has no record waits for the nodes like any other.

**The tests.** `ALedgerThatForgetsAsEveryServerFailsCostsNoObjectAndBringsNoneBack` failed on all eight seeds before. `AReplicaOfAnAbortedPutIsNotTakenForAnObjectAfterTheLedgerForgets` and the two stories of an owner that slept through a remove hold the other side.
A throw-away story made random losses of 50 ms to 15 s, most with a meta server failing at that moment, among puts, removes and paused nodes. On 999 seeds it gave no wrong answer, and the 249 with no pauses lost no object.
Three stopped at the checker's rule that only an owner writes records, since the ledger had just forgotten a handover.
In one run each, the audit's `old_disk_votes`, `old_disk_votes_unguarded`, `old_disk_votes_later` and four `ledger_forgets` scenarios had no violation. `ledger_disks` had one *busy* that took 67 ms, on a loaded machine.
`old_disk_votes_later_unguarded` lost 75 of 75, as before.

**The cost.** Each put has one more message to each holder, and waits for the answers while it waits for the standby. Not measured. An object that is kept in this way is never shed. One whose holders all fall silent during the new pool's wait,
and stay so until 11 s after it has settled, is now dropped, where its record used to wait for them.

**Three bugs in that fix,** which a tester found.
A node kept its store for any pool that had ever inherited, so a copy of an earlier one brought removed objects back. It now keeps a shard only for the pool that awaited it: `ANodeKeepsNothingForAnEarlierPoolThatOnceInherited`.
A holder that was silent for 12 s across the settling was not believed. A shard's first owner has had no predecessor, so it now is: `AHolderThatIsSilentAsTheNewPoolSettlesKeepsItsObjects`.
And a large pool outran two clocks: the owner gave up after a minute, and nodes fell out of step during their inventories. It now waits for any node that is up, keeps it in step meanwhile, and hands no such shard over unless it must.
The two stories failed on six and eight seeds before, and the tester's cases did no harm afterwards. `AnInventoryThatTakesOverAMinuteCostsNoObject` fails on all eight without the third. If an owner fails after reading the earlier pool's records for over 10 s, before it has attached the nodes, its shards' objects are still lost: `AnOwnerThatFailsAfterLoadingForOverALeaseStillCostsANewPoolsObjects`. No fix for that was tried.

**Still open.** A ledger that forgets after more than about 8 s away, or with every meta server down for that long, costs every object: an etcd without the guard, old disks on most members at once, or a virtual machine that is resumed from a snapshot of its memory.
The two histories under "After a longer outage" look the same to every process that is left, and one demands the object while the other forbids it. They would differ only if a remove had to be heard by one of the old nodes,
and it could then wait without end, where 11 s is promised. `ALedgerThatForgetsAfterALongOutageStillCostsItsObjects` shows the loss.

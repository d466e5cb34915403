# A stalled snapshot of one etcd member made puts evict records

**How it showed.** A tester stalled `etcdctl snapshot save` on one member, with a quota of 32 MiB. Puts evicted 79 to 114 of 12,000 objects, while the other two members were 32% full.

**The cause.** etcd reuses no page while a snapshot is open, so that member grew whatever was compacted. A meta server watches one member, and took its size for the records'.

**The fix.** Before it calls any space incompressible, it asks every member, and goes by the size that most of them reach.

**The test.** `EtcdLedger.WhatOnlyOneMemberCannotFreeIsNotIncompressible` failed before. Its members are played by the test.

**The cost.** One more call to each member every 20 s, while the ledger is crowded.

## The member still filled up

**How it showed.** Run again, the tester's case lost nothing. But the member reached its quota, and 14 puts timed out. With one meta server, no put succeeded for a minute, when the test gave up.

**The cause.** The member's alarm stops all writes, and a server waited 2 min for it to defragment before it cleared that. A defragmentation waits for the snapshot.

**The fix.** It waits 2 s. A member applies no write while it defragments, so it raises no new alarm, and the others serve without it. And a server that finds the member that it watches to be crowded alone turns to another, so that it refuses no puts on its account.

**The tests.** `test_writes_resume_though_a_stalled_snapshot_keeps_one_member_full` failed before, and so did the line that the test above has gained.
In the tester's case, of about 5,700 puts 1 then timed out, and 42 were told *busy* before their server's trial of 20 s ended and it turned to another member.

**The cost.** If several members are full, and take over 2 s each, they now defragment side by side. Not measured. Writes still stop for some seconds at the alarm, and the member answers nothing until its snapshot ends.

## Snapshots of most members, or of all

**How it showed.** It was a known issue: records were evicted, and with snapshots of all members, writes stopped until those ended.

**The fix.** A member whose metrics show an open snapshot does not count towards the size that most reach, so nothing is evicted on its account. And a process that
the guard leaves beside etcd ends the snapshot once 80% of the quota is in use (`guard/snapshot_watch`). etcd has no call for that, so it borrows etcd's sockets with `pidfd_getfd`, and shuts down those at the client port.

**What we did not build.** Restarting the member would end a snapshot too, but the guard cannot know that anything would start etcd again.

**The tests.** `test_writes_resume_though_snapshots_of_all_members_have_stalled` was an expected failure, and failed in its new form before the fix. `EtcdLedger.WhatAnOpenSnapshotKeepsIsNotIncompressible`
fails without the check. With three `etcdctl snapshot save` paused for 170 s and a quota of 32 MiB, the tester's case lost 262 objects before, and took no put after the first 80 s. Now it lost none, and of 5,790 puts one was told *busy*.

**The cost.** A backup is cut off if its member reaches 80%, and all clients of that member connect again. Heavy writers are told *busy* between 75% and 80%. A member whose metrics cannot be read no longer counts towards evictions.
It did not run under Yama or in a container. Without the guard, or where `pidfd_getfd` is forbidden, nothing is evicted, but writes still stop at the quota until the backups end. `test_writes_resume_though_no_guard_ends_the_stalled_snapshots` is expected to fail.

## Members that defragment side by side

A tester asked whether that breaks a promise. We filled three members to a quota of 600 MiB, over half of it live, and started three meta servers. Each member defragmented once, for 1.6 to 1.8 s.
The first put succeeded after 3.4 s, none failed later, and nothing was lost. The alarm has stopped all writes by then, so taking turns would only make that last longer. We changed nothing.

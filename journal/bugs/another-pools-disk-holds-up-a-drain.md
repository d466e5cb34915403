# A node with another pool's disk cannot finish a drain

**Found by** a tester of the operator's tools, a model, at `9042ab2a`: `foreign_disk` in [its probes](../testers/operator/probes.py). **Open.** No object is lost.

**Cause.** `OwnerLinks::Heartbeat` counts each held drive as a replica, since nobody may know what it has. `DiskLabels::CountHeld` counts another pool's drive as held.

**Rejected, by reading.** The heartbeat could count only silent drives. But a late scan can end between `Watch` and `CountHeld`, and for that tick the drive is neither silent nor listed, so a drain could succeed beside its objects.

**To try.** Leave such a drive out of `held_drives`. A first guess was that this would silence an alert, but the gauge of that name shows `silent_drives`. `ANodeThatIsGivenAnotherPoolsIdLeavesItsDiskAsItIs` asserts the present count.

**A lead.** Two runs of a first form of the test, which drained at once, ended in under 5 s. One of them may have had its drain succeed before the node's first count. If so, that can happen beside this pool's own held drive too.

**Test.** `test_another_pools_disks_hold_up_no_drain`, which is expected to fail.

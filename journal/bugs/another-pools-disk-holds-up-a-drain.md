# A node with another pool's disk cannot finish a drain

**Found by** a tester of the operator's tools, a model, at `9042ab2a`: `foreign_disk` in [its probes](../testers/operator/probes.py). **Open.** No object is lost.

**Cause.** `OwnerLinks::Heartbeat` counts each held drive as a replica, since nobody may know what it has. `DiskLabels::CountHeld` counts another pool's drive as held.

**Rejected, by reading.** The heartbeat could count only silent drives. But a late scan can end between `Watch` and `CountHeld`, and for that tick the drive is neither silent nor listed, so a drain could succeed beside its objects.
Leaving the drive out of `held_drives` would silence the alert that tells the operator of it.

**To try.** Have `DiskLabels` give the number of held drives that may be this pool's.

**Test.** `test_another_pools_disks_hold_up_no_drain`, which is expected to fail.

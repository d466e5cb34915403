# Objects in use leave memory first, and are then overwritten as unread

**This bug is open.**

**Who found it.** A tester of the fixes, a model.

**How it showed.** With no fault, ten objects were saved ahead and then read twice a second, so they stayed in memory while their copies on the drive aged. Then their namespace put ten objects beyond its quota. All ten were misses 2.5 s after their last read, while over 570 older objects that were never read stayed. With no quota, reads that brought other objects back from the drive did the same.
`217af9ec` loses none: this came with [the fixes for copies and quotas](../quotas-and-disks.md).

**The cause.** `Store::Yield` and `TakePagesToPromote` demote a replica without `DiskTier::Admit`. That is the only place where uses in memory reach the drive, and where a copy that is too near its end is saved afresh. `yielding_` is also ordered by the last use at the time of adding, so it picks first what has been in use longest.

**The fix to try.** Have both do what `Admit` does: note the use, and demote onto no copy that is too near its end to be moved.

**The test.** `test_objects_that_are_being_read_outlast_unread_ones_when_they_leave_for_a_quota` is expected to fail.

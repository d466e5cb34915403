# Objects in use leave memory first, and are then overwritten as unread

**Who found it.** A tester of the fixes, a model.

**How it showed.** With no fault, ten objects were saved ahead and then read twice a second, so they stayed in memory while their copies on the drive aged. Then their namespace put ten objects beyond its quota. All ten were misses 2.5 s after their last read, while over 570 older objects that were never read stayed. With no quota, reads that brought other objects back from the drive did the same.
`217af9ec` loses none: this came with [the fixes for copies and quotas](../quotas-and-disks.md).

**The cause.** `Store::Yield` and `TakePagesToPromote` demote a replica without `DiskTier::Admit`. That is the only place where uses in memory reach the drive, and where a copy that is too near its end is saved afresh. `yielding_` is also ordered by the last use at the time of adding, so it picks first what has been in use longest.

**The fix.** Both now go through `Store::Yield`, which calls `Admit` first. The drive then carries the copy on. If it is too late for that, the copy is dropped and the replica stays in memory, where it yields as a drain's copy does.
The order of `yielding_` is unchanged: it now decides only which object is read from the drive.

**A wrong guess.** At first, a replica whose copy was dropped simply went on counting. But it may have been promoted, and then reads made the quota evict: `OnceThePutsHaveEndedNothingIsEvictedWhateverHappens` lost 8 replicas on one seed of 8.

**The tests.** `RoomTest.AnObjectInUseThatYieldsToAQuotaIsNotOverwrittenAsUnread` and `NorIsOneThatMakesWayForAPromotion` try 15 ages of the copy. Without the fix, each loses the object at 6 of them.
They replace an expected failure on real processes, which needed the drive to keep up with the puts. The tester's script now loses 0 of 10 with either trigger.

**The price.** More moves on the drive. A replica whose copy was dropped, and that no drive has room for, stays in memory [uncounted](one-put-after-a-drain-evicts-all.md) if its namespace is over its quota.

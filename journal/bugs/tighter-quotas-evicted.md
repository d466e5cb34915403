# Tighter quotas made drains and reads cost objects

**Who found it.** A tester of the fixes, a model. Both came with [a fix](../quotas-and-disks.md#whose-excess), and neither was released.

| How it showed, while one object of 4 MiB at a time was put and removed | The cause |
| --- | --- |
| After a drain from a disk, 160 of 400 objects went in 16 puts | Waived copies counted again in the room of each remove, and the next put evicted them |
| While older objects were read from a disk, 82 of 96 new ones went in 8 puts | Promotions took that room, and did not yield to a put while they were in use |

**Our wrong guess.** That it was enough for a put to evict no more than it adds. Whatever refills a quota without a put must also give way to the next one, or a small put can be charged again and again.

**The fix.** Both rules are gone. Copies yield to puts too, while the pool has a disk or the namespace a waived replica.

**The tests.** `ShortLivedObjectsEvictNothingThatADrainHasBroughtFromADisk` and `NorAnythingForWhatReadsHave`.
Each fails on all 8 seeds with a planted bug: the first if copies do not yield to puts, the second if promoted objects never yield. Those stand for the old rules, which were not put back.

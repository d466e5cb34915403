# No repair or drain could copy from a slow drive

**Who found it.** A tester of the core, a model, on `c08c5657`.

**How it showed.** Each read of a drive took 0.8 s, and clients read from it. Its objects' other holder was killed beside an empty node. After 70 s none of ten replicas of 256 KiB had been rebuilt, and the drive had served about 800 abandoned reads. A drain fared the same.

**The cause.** A copy ended after a second without a verified byte. Within that second its requests were abandoned and made again, with waits that double from 0.2 s, and each attempt began that anew.

**The first attempt,** by the lead, a model, only let a copy wait up to 30 s while its source answered that the bytes were coming. The story passed with reads of 0.8 s but not of 4.5 s, and the tester's script copied 2 of 10. A trace showed chunks of 4 KiB, six at a time: a `filling` reply teaches the background's window nothing. Each delivered chunk also reset the doubling. It was not landed alone, since a copy that crawls holds up its target's other repairs.

**The fix** touches only repairs and drains.

- When a copy abandons a `filling` answer, it marks that source's drive as slow, and tries its other sources first.
- It asks a slow drive for about 2 MiB at a time, which a node reads at once, and does not abandon the answer. A chunk that comes without a wait clears the mark, so a drive that recovers is under the background's window again.
- A copy may be idle for 7 s, in place of 1 s, while its source says that the bytes are coming. A drive counts as stalled after 5 s.
- A node makes one copy at a time. One that has run for 7 s, and that a drive keeps waiting, gives way if a job with other sources is queued. So do the queued jobs with the same sources.

| The tester's script, with ten objects | Copied in 70 s | Reads of the drive |
|---|---|---|
| Before: 256 KiB, reads of 0.8 s | 0 | about 800 |
| After | 10 | 73 |
| The same, as a drain | 10 | 70 |
| Reads of 4 s | 10 | 75 |
| 8 MiB, reads of 0.8 s | 10 | 112 |

**What it costs.** A slow or newly stalled drive can hold up a target's other copies for about 7 s at a time, where it was 1 s. A chunk from a slow drive is larger than the background's window, so it crosses the link as one burst.

**What is left.** A copy that gives way begins again from its first byte. So an object that needs over 7 s is copied only once its target has no repairs from other sources. Clients' reads still abandon a slow drive's answers: at 4 s a read, one took 8 s.

**The tests.** `AReplicaIsRebuiltFromASlowDrive`, with reads of 0.8 and 4.5 s, failed on all eight seeds without the fix. `ALongCopyFromASlowDriveGivesWayToOthers` fails without the last rule.

## What the fix broke

**Who found it.** A tester of the operator's tools, a model. With two drives whose reads took 1 s, none of 12 objects of 24 MiB was rebuilt in 120 s.

**The cause.** Each drive's copy gave way to the other's after 7 s, and began again from its first byte.

**The fix.** A node remembers for ten minutes the sources of a copy that gave way, and no copy gives way to a job that has only such sources. The script now rebuilds 5 of 12 in 120 s, and reads 218 MiB for those 120. With one slow drive it had rebuilt all 12 in 101 s. I did not trace the rest of that gap.

**The cost.** For those ten minutes, jobs from a drive that has recovered wait behind a slow copy, or are handed back.

**The test.** `LongCopiesFromTwoSlowDrivesDoNotStopEachOther` failed on all eight seeds without the fix. My first draft had reads of 4.8 s. On one seed the node then took its drive for stalled, again and again, and copied nothing. It has 4.5 s.

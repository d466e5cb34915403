# A drive that answered too late for any reader was never given up

**Who found it.** It was a known issue, noted by the model that built the disk tier.

**How it showed.** A drive that took 6 s for a read had that read given up at 5 s. Its keys could be neither read nor put, and were never repaired.

**The cause.** The late answer ended the stall, so the count towards holding the drive began again.

**The fix.** Only an answer within 5 s ends a stall. After a later one the node repeats that read, one at a time, until it is in time. So such a drive is held after 10 s, as a silent one is.

**The test.** `ADriveStaysStalledUntilItAnswersInTime` failed before.

## What is left

A drive that answers within 5 s, but after its readers' deadlines. Holding it would turn into misses what a patient reader can still get, and one reader with a short timeout could then take a sound drive out of the pool.

A second look tried a narrower rule on paper: count only answers that take over 2 s and that nobody awaits any more, and probe the drive until it is quicker. Ten seconds of impatient readers would still turn a patient one's hit into a miss.
The manual promises *busy* or timeouts from a slow drive, and misses only from a stalled one, so it was not built.

A third look made it a policy. The object exists, since a patient reader gets it, so *false* is the put's right answer by promise 2. The manual's table of disks now says so, and that a remove frees the key.

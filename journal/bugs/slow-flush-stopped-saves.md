# A slow flush stopped all saves

**Who found it.** Two testers of [the fix for torn summaries](torn-summary-lost-labelled-objects.md), both models. That fix caused it.

**How it showed.** Objects were evicted unsaved beside a drive with room. With flushes of 0.5 s and puts of 25 MiB/s to a node of 64 MiB, it was 396 of 1,600, against none before that fix.

**The cause.** A summary's last block waits for a flush. All the while the summary stayed in the queue of writes, which end in order, so no save could end.
And every full segment paid for that flush, even one with no earlier summary to protect.

**The fix.** Summaries have their own queue, and a segment's first summary is written at once. What the one queue used to ensure is now asked for:

- A segment's summaries are written one after another. Those of different segments do not wait for each other.
- A label waits for all summaries before it, and so a stop does. The first segment after a move waits for them too.
- A segment is not reused while its summary is under way.
- A segment may now end while its summary is being tried again, so a failure no longer counts against the next segment.

Only skipping the needless flushes was not built. It would still have stopped saves in each segment that a label falls in.

## The tests

`StoreWithSlowFlushes` has three. `SavesGoOnWhileASummaryWaitsAndLabelsWaitForIt` and `ASegmentIsNotReusedWhileItsSummaryWaits` fail without the fix.
Three bugs are planted, one for each of the first three rules, and each fails one test. The label's test at first passed with its bug, because the next segment already had something to summarize. The last rule has no test.

| Run | Before | After |
| --- | --- | --- |
| As above | 396 of 1,600 evicted | 0 |
| 16 KiB objects at 6 MiB/s, 32 MiB node, flushes of 0.2 s | Not run | 0 of 25,600 |
| The same on FUSE, with segments of 4 MiB | 429, 203, 185, 69, 60, 153 of 9,600 | 88, 91, 28, 84, 2 |
| Twelve losses of power at random moments | Nothing labelled is lost | Nothing labelled is lost |

The machine was busy, and some runs shared their cores.

## What is left

- On FUSE the kernel holds a file's writes during its flush: one took 0.9 s beside a flush of 1 s. A segment that a label fell in still costs one more flush than before the fix for torn summaries, when that run evicted nothing.
  That is the likely cause of the third row. Sharing the flush with a label's was not tried. [Puts now wait for saves](../puts-wait-for-saves.md), so it costs time and no object.
- A drive whose flushes hang, but which takes writes, counts as failing only once saves have paused for 2 s. That was already so for a label's flush.

# A slow reader of a log slows its server

**This bug is open.**

**Who found it.** A tester of [the fix for a stalled log](stalled-log-freezes-a-node.md), a model.

**How it showed.** A `--replica-log` was a pipe, read at 160 KB/s. A put that evicted 10,000 small objects took 8 to 9 s, and 13 or 14 other reads timed out. `217af9ec` does the same.

**The cause.** `LogWriter::Write` waits up to 50 ms for each line, and stops waiting only when one takes longer.

**The fix to try.** Bound the total wait in each second. A burst must then not overflow the queue of 1 MiB while the reader is fast.

**The test.** No test yet.

# A slow or stalled log slowed its server

**Who found it.** A tester of [the fix for a stalled log](stalled-log-freezes-a-node.md), a model.

**How it showed.** A `--replica-log` was a pipe, read at 160 KB/s. A put that evicted 10,000 small objects took 8 to 9 s, and 13 or 14 other reads timed out. `217af9ec` does the same.

**The cause.** `LogWriter::Write` waited up to 50 ms for each line, and stopped waiting only when one took longer. A replica log that was a regular file was written directly, so a stalled file system stopped its node.

**The fix.** The limit is on the total wait in a second. After that nobody waits until the log has caught up, and 10 s have passed. Every replica log now takes that path.
Its limits are 0.5 s and 16 MiB, since a clear ends many replicas at once, and a checker needs every line. The writer takes up to 4 KiB of whole lines at a time, so that it outruns such a burst.

**Options that were weighed.** `RWF_NOWAIT` does not work for buffered writes on ext4. A pipe to a child process would outlast a kill with no wait, but adds a process to every such node.

**The cost.** Two switches of thread for each line of a file. A kill while the log is behind loses its last lines.

**The tests.** `test_a_node_does_not_go_at_the_pace_of_its_logs_reader` failed before. `test_a_replica_log_that_nobody_reads_loses_lines_and_says_so` now writes 18 MB in place of 2.7, to pass the larger queue.
No test stalls a regular file, which now has no code of its own.

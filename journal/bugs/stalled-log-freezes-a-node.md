# A stalled reader of the log froze a server

**Who found it.** A tester who recreated other stores' public bug reports, a model.

**How it showed.** A node's standard error was a full pipe, as when a log shipper hangs. A meta server restarted, so the node logged a line. 20 s later its objects could not be read. It served again once the pipe was read.

**The cause.** The only sink was a blocking one, and the loops that serve reads and leases log through it.

**The fix.** In a node, meta server or custodian, a thread of its own writes the log, from a queue of 1 MiB. Further lines are dropped and counted. Whoever logs waits 50 ms for the line, so that a kill seldom loses one, and after one such timeout nobody waits for 10 s.
The `stderr` stream itself is replaced, so a failed check or a last error cannot keep the process from ending. A `--replica-log` that is no regular file is written in the same way.

**Options that were weighed.** spdlog's asynchronous logger loses the last lines at every crash, and waits for its thread at exit. `O_NONBLOCK` would change the pipe for all who share it, and does nothing for a file.

**The tests.** `test_servers_serve_and_restart_though_nobody_reads_their_log` and `test_a_replica_log_that_nobody_reads_loses_lines_and_says_so` failed before.

**The cost.** A thread, and up to 1 s more to exit while the log is stalled.

**What that left.** A slow reader, and a `--replica-log` that is a regular file. Both were [mended later](slow-log-slows-a-node.md).

## A line before the start

CI's sanitizer stages showed a gap. They set a variable of which a server warns, and that warning came before the log had its thread. The thread now starts before the settings are read, and the test always sets such a variable.

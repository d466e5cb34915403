# A stalled reader of the log freezes a node

**This bug is open.**

**Who found it.** A tester who recreated other stores' public bug reports, a model.

**How it showed.** A node's standard error was a full pipe, as when a log shipper hangs. A meta server restarted, so the node logged a line. 20 s later its objects could not be read. It served again once the pipe was read. By reading, meta servers and custodians are the same.

**The cause.** The only sink is a blocking one (`cli/main.cc`), and the loops that serve reads and leases log through it. A thread was seen waiting in that write.

**The fix to try.** Log through a bounded queue that drops lines, and say how many were dropped.

**The test.** `test_a_node_serves_though_nobody_reads_its_log` is expected to fail.

# SIGHUP freed a node's memory though it had a custodian

**Who found it.** A tester, a model, as a lead.

**How it showed.** After SIGHUP and a start, the node's objects were misses. The documents do not list that signal among the things that free memory.

**The cause.** Only SIGTERM counted as a restart.

**The fix.** Only SIGINT counts as a stop for good. A closed terminal or a rotated log is no order to give objects up.

**The test.** `test_a_node_keeps_its_memory_when_its_terminal_hangs_up` failed before.

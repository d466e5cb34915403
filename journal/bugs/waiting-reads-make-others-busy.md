# Reads that wait for a dead owner make others busy

**Who found it.** The simulator, in a run by a model: seed 10312965 at about `72f8d23b`. It is not known how old the bug is.

**How it showed.** One meta server lost power. Two seconds later a client refused a read of a sound object as *busy*, though its link was idle.

**The cause.** `Admission` counts every read in flight. A crowd's reads of a missing key waited for the takeover and timed out, which looks like a queue that hardly moves.

**Open.** A fix, which is the patch beside this file, was undone: with it, `test_a_refused_read_waits_for_no_other_thread_or_task` timed out under both sanitizers. Reads that wait for a lookup should not count against one that has its placement.

**The test.** `ACachedReadIsStillBusyBesideManyThatWaitForADeadOwner` shows it.

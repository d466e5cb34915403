# Reads that wait for a dead owner make others busy

**Who found it.** The simulator, in a run by a model: seed 10312965 at about `72f8d23b`. It is not known how old the bug is.

**How it showed.** One meta server lost power. Two seconds later a client refused a read of a sound object as *busy*, though its link was idle.

**The cause.** `Admission` counts every read in flight. A crowd's reads of a missing key waited for the takeover and timed out, which looks like a queue that hardly moves.

**A first fix** was undone: it took every read that waited for a lookup out of the count, so nothing was refused beside a paused meta server, and `test_a_refused_read_waits_for_no_other_thread_or_task` timed out.

**The fix.** Reads with a cached placement have [a queue of their own](../one-admission.md), and a read leaves the other queue once a meta server has told it to wait.

**The tests.** `ACachedReadIsNotBusyBesideManyThatWaitForADeadOwner` and `NorIsAReadThatAnotherServerLooksUp`.

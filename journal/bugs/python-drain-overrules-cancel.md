# Python's `drain` overruled a cancel

**How it showed.** A tester cancelled a drain for which Python was waiting. The node was drained again, and the call reported success.

**The cause.** So that Ctrl-C could get through, it began a new drain every 5 s.

**The fix.** It makes one call, and looks for signals while it waits.

**The test.** `test_python_does_not_overrule_a_cancel_while_it_waits_for_a_drain`, which failed before.

**The cost.** None.

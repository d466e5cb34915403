# An engine's test failed by chance with "connection reset"

**How it showed.** Once, on a busy machine, in the tear-down of `test_each_rank_keeps_its_own_state`. The same server answered the later tests.

**The cause.** By reading: vLLM closes a connection that has been idle for 5 s, and the tests' HTTP client keeps one for just as long.

**The fix.** The tests use each connection once. Nothing that they check has changed.

**The test.** None shows the race.

**The cost.** None.

# The transformers example failed with the pool down

**How it showed.** A tester ran it with no meta server, and killed the nodes while it generated. Both times it ended with an exception, and printed no tokens.

**The cause.** It caught no error of `connect` or `save`.

**The fix.** It warns, and goes on.

**The tests.** `test_it_answers_with_the_pool_down` and `test_it_answers_and_saves_nothing_if_meanwhile` failed before.

**The cost.** None.

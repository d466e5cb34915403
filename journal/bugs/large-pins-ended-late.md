# Python's `pin`, `prefetch` and `explain_many` ended half a second late

**Who found it.** A tester of the clients, a model.

**How it showed.** Given an iterator of 65,536 keys and 50 ms, they ended 435 to 662 ms late, and stopped an event loop for as long.

**The cause.** They took their keys in with no deadline, and always on the caller's thread.

**The fix.** They start as a stat does, through one function that all four now share. If the time runs out while an iterator is giving keys, they raise `Timeout`, as `stat_each` does.

**The test.** `test_arguments_are_not_taken_in_past_the_deadline`, with three more calls.

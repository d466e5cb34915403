# Closing a pool ended a call in flight with `ValueError`

**How it showed.** A tester closed a Python pool under reads of whole objects. 3,762 of 5,000 raised `ValueError`, which `except rangewell.Error` misses, where `Unavailable` is promised.

**The cause.** Such a read is a stat and then a read, and the second step looked like a new call on a closed pool. So did the later steps of the prefix cache's calls, and a call that was still taking in its arguments.

**The fix.** A closed pool raises an error that is both an `Unavailable` and a `ValueError`. No layer then has to know whether its call began before the close.

**The test.** `test_a_close_between_the_steps_of_a_call_is_unavailable_too` failed before.

**The cost.** A loop that retries on `Unavailable` no longer ends by itself when its pool is closed.

## The second fix

The audit's `closing` still failed, in 5 rounds of 5 with seed 50871. It goes by an error's class, and this one was no documented class. A program that tests for `ValueError` first
would also have taken the close for bad input. A whole read knows when it is past its first step, so from then on it raises a plain `Unavailable`.
`test_a_close_between_the_steps_of_a_whole_read_is_no_bad_input` failed before, and the scenario passes unchanged. Other calls on a closed pool raise the error that is both.

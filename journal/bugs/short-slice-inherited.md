# A thread that a callback started kept the timer thread's short time slice

**How it showed.** A tester suspected it, and a test confirmed it: a thread that was started from the `done` of a call that timed out had a slice of 0.1 ms in place of 2.8.

**The cause.** [That slice](late-when-preempted.md) is inherited, by threads and processes alike.

**The fix.** The timer thread also asks for `SCHED_FLAG_RESET_ON_FORK`.

**The test.** `CallsAreEndedByAThreadThatGoesFirstWhenItWakes` checks it, and failed before.

**The cost.** What such a callback starts does not inherit a negative nice value either.

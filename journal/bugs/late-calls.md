# Calls ended late when their I/O thread was busy

**How it showed.** A review of `d553a18` measured calls against a thread that only slept. Bursts of stats or puts ended 120 to 415 ms late. A slow
`on_progress` made other calls as late as it was slow, and one that called `Stat` hung. The audit saw late calls too.

**The cause.** A deadline was a timer on the thread that did the work, and a turn of that thread had no bound.

**The fix.** The timer thread of [deadlines.md](../deadlines.md) is back, with the admission that we already had. It is changed so that it waits for less. Its
table is intrusive, so nothing allocates under its lock. It posts nothing to the I/O threads, which tidy up on timers of their own. It does not touch
the admission's lock, and wakes a blocking caller by a semaphore.

**The tests.** `tests/client/stuck_thread_test.cc` blocks the only I/O thread outright, over TCP, TLS and shared memory. We ran those for TCP without the fix,
and all failed. In the review's bursts, no call of 3,399 now ended more than 3 ms past its deadline.

**The cost.** One more thread for each client. [The costs of the fixes](../costs-of-the-fixes.md) has the measurements.

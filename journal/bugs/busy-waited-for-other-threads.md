# In Python, a busy refusal waited for other threads and tasks

**How it showed.** In four runs of the audit, one *busy* in some thousands took 56 to 88 ms.

**The cause.** The refusal was decided at once, but Python's binding had it delivered as any other answer is. The timer thread had to wake, and the caller gave up the interpreter to wait for it, and then
had to get that back. Under asyncio it also waited for two or three turns of the event loop. Each of these is long just when a client is overloaded.

**The fix.** The binding uses `TryReadAsync`, which returns a refusal, and a coroutine raises it without waiting.

**What failed.** At first a coroutine skipped the wait for any call that had ended. A quick read could then not be cancelled, and `test_a_coroutine_is_ended_while_it_waits` failed. The audit's run below had that form.

**The test.** `test_a_refused_read_waits_for_no_other_thread_or_task`, which failed before. The audit's `chaos_tls`, on seed 20270212, had one slow refusal of 155 ms just before the fix, and none after it, in one run each.

**The cost.** An `await` that is refused does not give way to other tasks, so a loop that retries should sleep.

**What is left.** A refusal is as late as its own thread. A put's refusal still goes through the timer thread, and so do the first step of a read without ranges, and a load into a GPU.

# Under asyncio, four calls waited for the program's executor

**How it showed.** In a review of `d553a18`, `status`, `drain`, `cancel_drain` and `connect_async` ended 1.8 s late behind other blocking work.

**The cause.** They ran in the event loop's default executor, and started their clocks only once they had a thread.

**The fix.** Each gets a thread of its own, as does `close`.

**The test.** `test_none_waits_for_the_event_loops_executor`, which failed before.

**The cost.** A thread is started for each such call.

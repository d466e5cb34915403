# A cancelled asyncio call held up `asyncio.run` until its timeout

**Who found it.** A tester, a model, by reading.

**How it showed.** With the meta server paused, a stat, read, view or remove was cancelled, and closing the loop then waited for it. A cancelled `quota` or `drain` held up the interpreter's exit.

**The cause.** Dropping any call but a clear waited for its end. The others ran in executors, whose threads Python joins.

**The fix.** Only a call that has the caller's buffers is waited for. Bytes that the binding made are kept until a later call finds that their read has ended. The threads are daemons.

**The test.** `test_a_cancelled_call_holds_up_neither_its_loop_nor_the_exit`, all five cases of which failed before.

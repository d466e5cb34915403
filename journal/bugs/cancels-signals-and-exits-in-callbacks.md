# A cancelled thread, an awaited signal and an exit in a callback

**Who found them.** A tester of the clients, a model, had the first two as leads. Their fixer, a model, found the third by going through the ways in which a program can end.

| How it showed | The cause | The fix |
| --- | --- | --- |
| After `pthread_cancel` and a join, the library wrote into the dead thread's buffer and stack | A blocking call waits in `sem_wait`, a cancellation point. So are the write that wakes a loop, and a close's joins | Cancellation is deferred in all of those. A blocking call or a connect tests for it as it begins, or a thread that only makes calls could never be cancelled |
| A program that connected, and then blocked SIGTERM for `sigwait`, was killed by it | The library's threads had the signal mask of the thread that connected | They block every signal but those of their own faults, and SIGPROF |
| `exit()` in a `done` aborted, if the program had a global client | The client's destructor joined its own thread | It stops the other threads, and leaves the client in place, as after a fork |

Ending the call at the cancellation was weighed. The unwinding thread would have to wait for the library to let go of its buffers all the same, and only changes can be stopped.

**The cost.** A cancellation can wait for a call's whole timeout. A blocking call makes two more atomic operations on its own thread's state. A process that a callback starts inherits the blocked signals.

**Not changed.** A C call that cannot allocate still aborts. Returning instead would be unsafe, since the call may already be under way.

**The tests.** `test_an_ending_does_no_harm`, cases `cancelled_threads`, `awaited_signal`, `exit_in_a_callback` and `exit_in_a_refusal`, which failed before. `exit_under_calls` and `forked_child` passed before too.

# A cancelled thread, an awaited signal and an exit in a callback

**Who found them.** A tester of the clients, a model, had the first two as leads. Their fixer, a model, found the third by going through the ways in which a program can end.

| How it showed | The cause | The fix |
| --- | --- | --- |
| After `pthread_cancel` and a join, the library wrote into the dead thread's buffer and stack | A blocking call waits in `sem_wait`, a cancellation point. So are the write that wakes a loop, and a close's joins | Cancellation is deferred in all of those. A blocking call or a connect tests for it as it begins, or a thread that only makes calls could never be cancelled |
| A program that connected, and then blocked SIGTERM for `sigwait`, was killed by it | The library's threads had the signal mask of the thread that connected | None: see below. The manual says to block it first, as with any threads |
| `exit()` in a `done` aborted, if the program had a global client | The client's destructor joined its own thread | The thread notices the exit, through an object of its own, and closes the client before any handler runs |

Ending the call at the cancellation was weighed. The unwinding thread would have to wait for the library to let go of its buffers all the same, and only changes can be stopped.

**The cost.** A cancellation can wait for a call's whole timeout. A blocking call makes two more atomic operations on its own thread's state. On a busy machine, three turns each through the C interface gave median reads of 4 KiB in 29-35 µs before and 31-33 after, and of 16 MiB in 1.1-1.5 ms before and 0.9-1.1 after.
After an `exit()` in a callback, the exit handlers' calls on that client are *unavailable*.

**Two bugs in the first fix,** which a new tester, a model, found within twenty minutes:

- The library's threads blocked all signals. But the program's callbacks run on them, so `raise(SIGTERM)` in a `done` was lost, and a helper that it started ignored SIGTERM. That broke programs which follow the manual, to help those that do not follow POSIX's advice, so it was undone. `signal_in_a_callback` keeps it so.
- The destructor, on a library thread, stopped the others and ended no call. An exit handler that joined a worker then hung, where it had aborted. And as before, a handler's own calls waited for the very thread that they ran on.
  A rule for the destructor and another for blocking calls would have missed a handler that waits for another thread's call. Closing as the exit begins covers all three. Both cases of an exit now have such a worker and such a handler.

**Not changed.** A C call that cannot allocate still aborts. Returning instead would be unsafe, since the call may already be under way.

**The tests.** `test_an_ending_does_no_harm`, cases `cancelled_threads`, `exit_in_a_callback` and `exit_in_a_refusal`, which failed before. `exit_under_calls` and `forked_child` passed before too.
All pass under TSan and ASan, but for `cancelled_threads`, which is left out under ASan: that does not unpoison the frames that a cancellation unwinds, and then reports its own call of `sigaltstack`.

# A plug-in's call in an exit handler never returns

**Who found it.** A tester of the clients, a model.

**How it showed.** A program loaded a plug-in with `dlopen`, and a static object's destructor had that make one put with a timeout of 1 s. The process had to be killed. If the program itself is linked with the library, the put ends.

**The cause.** By reading: `io/fork_guard.cc` registers `FreezeForExit` with `atexit` as the library is loaded. Handlers that were registered earlier run after it, when the library's threads are parked for good, and `Await` in `client/client.cc` has no timeout.

**The fix.** The threads stop in a destructor of the library, which runs after every handler, or as OpenSSL begins to clean up. OpenSSL then holds a pointer into the library, which is therefore never unloaded.
A later call of the exiting thread is *unavailable* at once. So is a call in a forked C++ child, which hung in the same way.

**What is left.** A host that used OpenSSL first can have it cleaned up before its own handler. If that handler waits for another thread's call, it waits for good. Ending those calls would wake daemon threads to errors, [which was rejected](../fork-and-exit.md).

**The tests.** `test_a_plugins_call_in_an_exit_handler_ends` and `test_calls_that_no_thread_can_run_end_however_often_they_are_retried`, which failed before.

**Weighed again, on paper.** The timer's thread needs no OpenSSL, so it could run on after that cleanup, and end such calls at their timeouts. But it would then run a `done` after the client's destructor had returned, unless that stopped it, and the destructor cannot tell whether the final freeze has already parked it.
Closing every client as the cleanup begins is the option that was rejected. Neither was built, and `test_an_exit_handler_may_wait_for_another_threads_call` is still expected to fail.

# A plug-in's call in an exit handler never returns

**This bug is open.**

**Who found it.** A tester of the clients, a model.

**How it showed.** A program loaded a plug-in with `dlopen`, and a static object's destructor had that make one put with a timeout of 1 s. The process had to be killed. If the program itself is linked with the library, the put ends.

**The cause.** By reading: `io/fork_guard.cc` registers `FreezeForExit` with `atexit` as the library is loaded. Handlers that were registered earlier run after it, when the library's threads are parked for good, and `Await` in `client/client.cc` has no timeout.

**The fix to try.** Freeze from a destructor of the library, which runs after the program's handlers. A call that comes later still should fail at once.

**The test.** `test_a_plugins_call_in_an_exit_handler_ends` is expected to fail.

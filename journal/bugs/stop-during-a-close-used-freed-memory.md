# Stopping a call while its client closed used freed memory

**Who found it.** A tester of the clients, a model.

**How it showed.** One thread called `request_stop()` while another destroyed the client. In 5 of 5 runs of thousands of closes, the program aborted in a mutex, hung, or had its own memory changed.

**The cause.** The stop callback ends the call on the thread that asks, which locks the client's table of calls. The close took a call that was already ended for done, and freed the table.

**The fix.** Requests to stop pass through a `StopGate`, which they own together with the client. A close stops the loops, waits for the requests that other threads have inside the gate, and only then ends the calls. Later requests do nothing.

| Option | Why not |
| --- | --- |
| Share the ownership of the table | The tester's proposal. It mends the lock. But `done` would still run after the destructor had returned, and a `done` may call the client again |
| Wait in `EndAll` for every call's delivery | By then the operations have been ended, so one that such a `done` starts would never be |
| A `Revocable` as the gate | Built first. It does not know who is inside, so a `done` that calls `exit()` would wait for itself |

**The cost.** A close waits for a `done` that a stop is running. Each change copies one more `shared_ptr`. Reads, puts and stats have no stop token, and are untouched.

**The tests.** `test_an_ending_does_no_harm`, case `close_during_a_stop`, holds the stopping thread inside `done`, and failed every time before. `exit_in_a_stop` keeps the gate from waiting for its own thread.

The tester's script then ran 48,079 closes with no harm.

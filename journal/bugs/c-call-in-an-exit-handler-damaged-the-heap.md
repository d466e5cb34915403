# A C call in an exit handler wrote into the program's heap

**Who found it.** A tester of the clients, a model.

**How it showed.** After one miss, an `atexit` handler put 64 records. One was stored, and acknowledged, with its first byte zeroed, in 30 of 30 runs. A destructor of a thread's key did the same.

**The cause.** `rangewell_error()` was a `thread_local std::string`. glibc destroys that before those handlers run, and the next call wrote its message into the freed buffer.

**The fix.** It is an array of 2 KiB, which has no destructor. A longer message is cut. `rangewell_read` also checks the number of its ranges before it copies them.

**The same mistake elsewhere.** Every `thread_local` and static of the client, its Python module and the libraries under them was read.

| What | Verdict |
| --- | --- |
| Six with destructors, in `fetch`, `incoming_chunk`, `tcp_stream`, `record_format`, `handshake_turn` and `streamed_read` | Only the library's own threads use them |
| TLS's scratch buffer, since a close sends an alert on the caller's thread | A wrong guess: an alert has its own array. The test closes a TLS client before the exit and another during it, to keep that so |
| Those of `fork_guard` and `refusals`, and the statics | Plain values, or never destroyed |

**The tests.** `test_an_ending_does_no_harm`, cases `exit_handler` and `key_destructor`, which failed before. It is built with the sanitizer of the build that it tests.

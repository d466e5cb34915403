# `close()` ended no calls while a `status()` ran

**How it showed.** A review of `d553a18` found it by reading. Our test showed it for `drain` and `cancel_drain` too.

**The cause.** Those calls kept a reference to the C++ client while they waited, and only its destruction ends calls.

**The fix.** The three have asynchronous forms, as every other call has, and Python waits for them without a reference.

**The test.** `test_closing_a_client_ends_them`, which failed before.

**The cost.** Three more methods in `client.h`.

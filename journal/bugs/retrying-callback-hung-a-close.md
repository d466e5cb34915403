# A `done` that always called again kept its client from closing

**Who found it.** A tester, a model, by reading.

**How it showed.** A C++ callback retried every failure, and the client's destructor never returned.

**The cause.** Closing ends calls until none is left.

**The fix.** Calls that are made during the close are refused one after another, without recursion (`client/runtime/refusals`). After about a million the next `done` is dropped, since running each and returning cannot both be had.

**The test.** `test_calls_that_no_thread_can_run_end_however_often_they_are_retried`, which failed before.

# The first call for a GPU ended 170 ms late

**Who found it.** A tester, a model, wrote the check. The lead developer, also a model, ran it on an H200.

**The cause.** That call pinned 1 GiB of staging memory on its caller's thread, or on the event loop.

**The fix.** A thread of its own does the pinning. The call waits for that as a large call does, within its timeout and off the event loop.

**The test.** `test_it_holds_up_neither_its_caller_nor_an_event_loop`, with a stand-in for the driver, failed before. The fix has not run on a GPU.

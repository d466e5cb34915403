# A token file that blocked hung `close()` and held up forks

**How it showed.** A review of `d553a18` put a pipe in the file's place, to stand for a dead mount. `close()` never returned, `connect` ended 1 s late, and
every later fork stopped all other clients for 2 s.

**The cause.** Closing joined the thread that watches the file. Connecting read the file while it held the guard that a fork waits for.

**The fix.** A watcher that is reading is left behind. The file is first read without the guard. `connect` waits 25 ms past its deadline, and then
gives the latest reason that it has.

**The test.** `test_a_token_file_that_blocks_holds_up_neither_a_close_nor_a_fork`, which failed before.

**What is left.** The fork of a large process still makes calls late, by 256 ms at 8 GiB. It is a known issue.

**The cost.** A thread stays for as long as the file blocks.

**What went wrong.** Our first watcher took the gate while it held its own lock, and a closing client takes the two the other way round. TSan reported that. The gate now comes first.

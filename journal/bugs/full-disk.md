# Commands reported success on a full disk

**How it showed.** In a review of `d553a18`, `secret`, `token`, `stat` and `status` exited 0 with nothing written, and any error aborted the program if standard error
was full. `--timeout nan` and `up --memory 0` exited 3, where bad input is 2.

**The cause.** Nobody flushed standard output, and `fmt::print` throws when it cannot write, even from the last handler. No comparison with NaN is true, so it passed a range.

**The fix.** Every command ends by flushing its output. What goes to standard error cannot throw. The two options are checked as they are parsed.

**The tests.** `test_a_full_disk_shows_in_the_exit_code` and `test_numbers_that_make_no_sense_are_bad_input`, which failed before. `test_up_explains_a_server_that_cannot_start`
now asks for too much memory, since too little no longer reaches a server.

**The cost.** None.

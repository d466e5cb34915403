# Appending a secret undid a revocation

**How it showed.** A tester's secret file ended in `revoke bob`, with no newline. After `rangewell secret >> secret`, the first step of a rotation,
bob could write again.

**The cause.** The new secret became part of the revoked name.

**The fix.** `secret` begins a new line when its output is a file that has something in it.

**The test.** `test_a_secret_that_is_appended_to_a_file_gets_a_line_of_its_own`. The tester's script showed the harm before, and shows none now.

**The cost.** Such a file gains an empty line.

**Through a pipe.** A tester pointed out that `rangewell secret | tee -a secret` did the same, and `test_a_secret_that_is_appended_through_a_pipe_gets_a_line_of_its_own` showed it.
Now only a terminal or an empty file gets no new line first. So `$(rangewell secret)` begins with one, which servers ignore. Use `-o` where that would be in the way.

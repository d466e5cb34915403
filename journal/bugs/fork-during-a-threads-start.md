# A child that was forked just after a connect could hang, under ASan

**How it showed.** `test_use_across_a_fork_is_explained` failed once on a busy machine. In a loop on four busy cores, 9 of 720 children could not
connect.

**The cause.** A thread that is still starting is outside the gate at which a fork waits, and ASan's locks do not survive a fork. The [new timer
thread](late-calls.md) has nothing to do at first, so nothing waited for it.

**The fix.** A client waits until each of its loops' threads has begun. In the same loop, all 1,440 children connected.

**The test.** That test, unchanged, though it seldom meets the race.

**The cost.** A connect waits for its threads to be scheduled. Not measured.

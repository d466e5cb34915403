# The large objects of a `put_many` refused each other

**How it showed.** On an idle pool with nodes of 64 MiB, a tester had 4 of 24 objects of 36 MiB refused as busy. One by one, `put` stored them all.

**The cause.** Two puts always ran at once, whatever their size, and each held memory that the other needed.

**The fix.** That exception is gone: the running puts take at most 64 MiB, unless there is only one.

**The test.** `test_objects_of_over_half_a_node_do_not_refuse_each_other` failed before.

**The cost.** An object of over 32 MiB may no longer be sent while the one before it commits. We did not measure that.

**What is left.** Nodes with less than those 64 MiB: see the README's known issues. Trying a refused put again alone should cure it, but would slow every refusal by a pool that really is busy. We did not try it.

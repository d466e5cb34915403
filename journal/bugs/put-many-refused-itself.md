# The large objects of a `put_many` refused each other

**How it showed.** On an idle pool with nodes of 64 MiB, a tester had 4 of 24 objects of 36 MiB refused as busy. One by one, `put` stored them all.

**The cause.** Two puts always ran at once, whatever their size, and each held memory that the other needed.

**The fix.** That exception is gone: the running puts take at most 64 MiB, unless there is only one.

**The test.** `test_objects_of_over_half_a_node_do_not_refuse_each_other` failed before.

**The cost.** An object of over 32 MiB may no longer be sent while the one before it commits. We did not measure that.

**On nodes with less than those 64 MiB** the same happened. A refused put is now tried again with a quarter of the window, down to running alone. The first that is refused alone shows
that the pool itself is busy, and later refusals are final. So a busy pool costs a call at most five more rounds of refusals, and not five for each object.
`test_the_objects_of_a_put_many_do_not_refuse_each_other_on_tiny_nodes` was an expected failure before.

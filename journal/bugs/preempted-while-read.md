# Another namespace's put evicted the one object that was being read

**How it showed.** A review of `d553a18` saw an object that was read 700 times a second go, while 194 unread ones stayed.

**The cause.** Its pages lay in most slabs, and preempting a read also evicted its replica.

**The fix.** Preempting only closes the connections. The replica can then be moved, or evicted in its turn.

**The test.** `test_another_namespaces_put_evicts_no_object_for_being_read`, which failed before.

**The cost.** None that we know of.

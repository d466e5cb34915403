# One meta server with `--replicas 1` changed the pool for good

**How it showed.** A tester ran an extra server with that flag for 2 s, in a pool whose servers named no number. From then on 30 of 30 puts were acknowledged with one replica, and nothing was logged.

**The cause.** A setting changed if all the members *that named it* agreed, and one agrees with itself.

**The fix.** Every member must name it. Each server logs a change. Another tester found the opposite fault: where each new server started before an old one stopped,
the setting never changed, since wishes were counted only at a start. Two or more members that agree now count at any time.

**The tests.** `test_one_meta_server_does_not_change_a_setting_that_the_others_leave_to_the_pool` and `test_a_setting_changes_when_the_last_meta_server_that_differs_has_left` failed before.
The testers' scripts now show no harm.

**The cost.** None is known.

**Not covered.** A server that [starts while the others are away](first-server-back-changed-the-pool.md) was fixed later.

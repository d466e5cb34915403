# One meta server with `--replicas 1` changed the pool for good

**How it showed.** A tester ran an extra server with that flag for 2 s, in a pool whose servers named no number. From then on 30 of 30 puts were acknowledged with one replica, and nothing was logged.

**The cause.** A setting changed if all the members *that named it* agreed, and one agrees with itself.

**The fix.** Every member must name it. Each server logs a change.

**The test.** `test_one_meta_server_does_not_change_a_setting_that_the_others_leave_to_the_pool` failed before. The tester's script now shows no harm.

**The cost.** None is known.

**Not covered.** A server that starts while no other is in the pool is every member, so its flag counts.

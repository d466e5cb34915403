# A meta server took over 5 s to exit

**How it showed.** In a tester's rolling restarts with 400,000 to 500,000 objects, on a busy machine, three exits of nine took 5.4 to 7.3 s.

**The cause.** The handover alone could take the promised 5 s, and the teardown came on top of that.

**The fix.** The handover gets 4.5 s, and a timer ends the process 0.1 s later, however far its teardown has got. The ledger is as safe as after a kill.

**The test.** `test_a_meta_server_exits_within_five_seconds_though_its_handover_fails` failed before. It measures time, so it is in `tests/large`. The tester's large run was not repeated.

**The cost.** A handover that would have ended in the last half second is now a takeover. We did not trace why those handovers were slow.

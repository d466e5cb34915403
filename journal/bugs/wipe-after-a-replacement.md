# After a member had been replaced, a wiped etcd never started

**How it showed.** A tester replaced a member, which kept `--initial-cluster-state=existing`, and later wiped all three. That member exited 95 times in 50 s, and the others waited.

**The cause.** Among equal logs, the guard let the lowest peer URL go first. With that flag and an empty disk, etcd exits unless another member runs.

**The fix.** A guard says that its member has that flag, and such a member loses every tie to one without it.

**The test.** `test_every_member_serves_after_a_first_start_and_after_a_power_cut[3-None-True]` failed before.

**The cost.** An older guard ignores the new word. If both kinds wait with equal logs, they may disagree on who goes first, so upgrade all the guards together.

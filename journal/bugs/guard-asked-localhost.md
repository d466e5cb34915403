# A guard never let its member start if the others advertised `localhost`

**How it showed.** A tester suspected it. With three members that advertise etcd's default host to clients, the third never started. Five members with
addresses of their own all started, at first and after a power cut.

**The cause.** A guard read at the first client URL that a member advertised, which was then its own machine. It also believed whichever etcd answered there.

**The fix.** It tries every advertised URL, and each with the host of the member's peer URL. An answer counts only if it carries that member's id.

**The tests.** `test_every_member_serves_after_a_first_start_and_after_a_power_cut[3-localhost-False]` and
`test_a_read_that_another_etcd_answers_lets_no_member_go` failed before.

**The cost.** A member that listens for clients on loopback alone still cannot be asked, since etcd has no linearizable read over plain HTTP at its peer port.
The guard that waits for it now names it.

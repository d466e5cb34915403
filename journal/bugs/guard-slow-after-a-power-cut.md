# The guard added 2 s to every power cut of etcd

**How it showed.** In the audit of `8c48718`, `etcd_reboots_tls` had puts that failed 5.2 s after a power cut had ended.

**The cause.** The first member to start accepts connections at its client port, but answers none until it has had a quorum. The second member's
guard sent it a read, and waited out its timeout of 2 s, while it was itself the member that the quorum lacked.

**The fix.** A guard first asks every peer port. It sends reads only if a majority runs, or if a member lists other voters than it knows.

**The test.** `test_the_second_member_to_start_waits_for_no_read_that_the_first_cannot_answer` failed before. The audit's scenario was run three times on
its seed before the fix and three times after, on one core each. None had a violation. The last meta server had its first answer from etcd 4.2 to
5.0 s after the power cut before, and 1.7 to 2.5 s after it since.

**The cost.** None known.

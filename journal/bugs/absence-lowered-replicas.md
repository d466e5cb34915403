# A meta server's pause lowered the pool's number of replicas for good

**How it showed.** A tester of [our fix to the settings](one-flag-changes-the-pool.md) gave two of three servers `--replicas 1`, and paused the third
for 4 s. From then on puts had one replica.

**The cause.** That fix granted a wish whenever all the members agreed, and a paused server is no member.

**The fix.** Outside a server's start, only a wish for more replicas, or for no shedding, is granted.

**The test.** `test_no_meta_servers_absence_lowers_the_number_of_replicas`.

**The cost.** Where new servers start before the old ones stop, fewer replicas take one more restart.

A tester then found [two more ways](first-server-back-changed-the-pool.md).

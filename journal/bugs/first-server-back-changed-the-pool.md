# A mistaken `--replicas` won if its server was the first back

**How it showed.** A tester gave one of two meta servers `--replicas 1`, which was overruled. After both had stopped, that one came back first, and
from then on puts had one replica. Likewise two servers of three with `--replicas 3`, in a pool of two nodes, made every put fail once the third had
been away for some seconds.

**The cause.** Only members had a say, and a server that has stopped is no member.

**The fix.** The map keeps the wishes of servers that have gone. They count against fewer replicas, against shedding, and against more replicas than
the pool has failure domains. A server that joins takes the place of one of them, and the rest are forgotten after 10 minutes. More replicas that the
pool can make are still granted as soon as every running server asks, since a put must not be acknowledged with fewer than all of them were told.

**The test.** `test_an_overruled_flag_stays_overruled_when_its_server_is_the_first_back` and `..._when_the_other_server_is_away_for_a_while` were
expected failures, and now pass. `StoppedPool.*` has the rules.

**The cost.** The map has a new field. To lower the number and take a meta server away for good at once, wait 10 minutes and restart one more.

**Not covered.** A server that starts when the others have been gone for 10 minutes is the pool's only one, and its flags count.

# A mistaken `--replicas` won if its server was the first back

**How it showed.** A tester gave one of two meta servers `--replicas 1`, which was overruled. After both had stopped, that one came back first, and
from then on puts had one replica. Likewise two servers of three with `--replicas 3`, in a pool of two nodes, made every put fail once the third had
been away for some seconds.

**The cause.** Only members had a say, and a server that has stopped is no member.

**The fix.** The map keeps the wishes of servers that have gone, for 10 minutes or until one starts at that address, and a change needs them too. Meanwhile puts
get more replicas, or no shedding, if every running server asks for that and the pool has had the failure domains. If only one server asks, that is not stored, so it ends when the other is back.

**What failed.** At first a higher number was stored at once, and a newcomer took any departed server's place. Testers showed that one mistaken `--replicas 3` then won at a routine
restart of the other server, and a mistaken 1 if its server came back at a new address. `test_a_mistaken_higher_number_lasts_only_while_the_other_server_is_away` and
`NorByOneWhoseLastRunHasNotBeenExpelledYet` failed on that version. A new pool also began with no such wishes, so after a wipe the first server in
won (`..._when_its_server_is_the_first_into_a_wiped_ledger`). Storing nothing at all let a server without flags undo a finished change, if the others had moved to new addresses
(`KeepsMoreReplicasThatTwoServersAtNewAddressesAskedFor`).

**The test.** `test_an_overruled_flag_stays_overruled_when_its_server_is_the_first_back` and `..._when_the_other_server_is_away_for_a_while` were
expected failures, and now pass. `StoppedPool.*` has the rules.

**The cost.** The map has a new field. To lower the number while servers move or leave for good, wait 10 minutes and restart one more.

**Not covered.** Once the others have been gone for 10 minutes, a server is the pool's only one, and its flags count.

# A meta server whose link flapped refused puts for reasons that were false of the pool

**How it showed.** In the audit of `7113815`, one meta server was cut off for 1.6 s and back for 0.5 s, over and over. Puts with seconds to spare
ended as *unavailable*: two because "the ledger has lost its quorum", and one because too few nodes could take a replica. etcd and the nodes were
well.

**The cause.** The server took the ledger for lost once no poll had been answered for 4 s, though its beats had landed meanwhile. And it gave nodes
only 1 s to come back, even when it was the one that had been away.

**The fix.** A beat that lands counts as an answer. For 6 s after a server has been confirmed anew, a put that lacks nodes is told to try again.

**The test.** The stories `AnOwnerWhoseBeatsStillLandDoesNotSayThatTheLedgerIsLost` and `AnOwnerThatWasCutOffWaitsForItsNodesToComeBack` each failed
on all 8 seeds before.

**The cost.** In those 6 s, a put for which nodes are truly lacking waits in place of failing at once.

## It also kept its shards

**How it showed.** After that fix, 15 puts in the audit's `flapping_owner` still timed out. One beat landed in each gap, so nobody took over, while nodes and clients kept losing the server.

**The fix.** A server whose beats have twice gone unanswered for over 1 s within 6 s says so in its beats, and leaves its shards to a member that does not say the same (`meta/steadiness.h`).

**The tests.** `AnOwnerWhoseLinkKeepsFailingGivesItsShardsUp` failed on all 8 seeds before. `ALedgerThatKeepsStallingMovesNoShard` holds what must not change. The audit's scenario, run once on the same seed, had no violation.

**The cost.** A field in each beat, and two handovers for such a spell. Its puts are still slow for the first 7 s or so.

**What that broke.** A server that is given no shards was no standby either. A tester stalled one of two servers twice, and then killed the other: 54 reads failed until the takeover.
Such a server now stands by where there is no other. `AServerThatHasGivenItsShardsUpStillStandsByForTheOnlyOther` failed on all 8 seeds before, and the tester's script shows no harm.

## It lost them too late

**How it showed.** `flapping_owner` (1.5 s down, 0.4 s up) failed in every run: the shards moved 6.0 s after the first cut, and puts of 6 s timed out.

**The cause.** The server stopped renewing 1 s into its second outage. But the renewals that it had sent in that second were still in the kernel's queues, landed when the link came back, and began the others' wait of 2 s again.

**The fix.** The others judge, and not the server. When a member's renewals pause for 0.9 s for the second time within 4 s, one that has itself been in touch deletes the cell that guards them. Late renewals are then refused,
and the usual expulsion follows, after the usual 2 s, so nothing about safety changes. The server's own rule for falling silent went, with the count in each renewal that told its trouble from the ledger's.
A client also ends its calls to a server as soon as a map shows it expelled, where it waited out 1 s.

**Not chosen.** Giving the shards up after one outage would move them twice for every hiccup. Resetting timed-out connections stops only the late renewals that are still on this host.

**The tests.** `AnOwnerWhoseLinkBeginsToFlapHoldsNoPutUpForFiveSeconds` failed on all 8 seeds before, and on one with the fence but without the client's part. `flapping_owner` passes with seeds 20270553 and 50871, and the shards move after about 4 s.

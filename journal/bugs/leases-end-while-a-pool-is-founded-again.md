# Leases that outlast an outage of the ledger can end as it comes back empty

**Who found it.** The simulator, in a run by a model: seed 10632877 of `e8f6672b`. A fixer, a model, traced it with prints of every node's leases.

**How it showed.** The check said that a node held its objects though the ledger was sound. It was not sound: it had been wiped 80 s before the end of an outage, and the check's excuse for a wipe ends after 30 s of leases.
Holding is right for a node without a lease, if a witness has lost its memory. But these nodes had leases until 6 s after the ledger was back.

**The cause.** A meta server had restarted during the outage, and so knew no pool. It saw the empty ledger first, and began a provisional pool. The other server, which knew the real one, joined that.
The nodes then ignored both servers, so nothing renewed their leases. Their own pool was founded again after 4.2 s, and its inventories began 2 s later. By then the last renewals, of 7 s, had run out.

**No fix.** It was traced in the last hour of the round. A server that knows a settled pool could found that again at once, in place of joining a provisional one. That was not tried, since a wrong choice there mixes two pools.
Nothing is lost: `rangewell forget witnesses` ends the hold.

**The test.** `ButItStillEndsThemIfAServerThatHasRestartedSeesItFirst` asserts today's behaviour, and `EndsNoLeaseIfTheMetaServersHaveRunThroughIt` is its control.
The margin is narrow. With a quick ledger, one of the two holders went on serving in one of the story's 4 seeds, so its ledger takes up to 0.1 s to answer.

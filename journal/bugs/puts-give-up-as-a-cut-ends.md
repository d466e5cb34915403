# Puts that waited through a cut fail at the moment it ends

**This bug is open.**

**Who found it.** A tester of the core, a model.

**How it showed.** The meta servers, with their ledger, were cut off from nodes and clients for 8 s. Within 0.4 s of the heal, 32 of 32 waiting puts ended as *unavailable*, with 31 s left. If the servers were killed for as long, all were stored.

**The cause.** The client gets through before the nodes have redialed. `Puts::WhyTooFewNodes` gives nodes time to return only after the server's own confirmation has lapsed, and here it never did. The client takes the answer as final.

**The fix to try.** Have the put try again while the server has only just begun to hear anybody (`Roster::connected_since`), as a miss does.

**The test.** `APutThatWaitsThroughACutOfTheServersCanStillGiveUpAsItEnds` asserts today's behaviour.

# Puts that waited through a cut fail at the moment it ends

**Who found it.** A tester of the core, a model.

**How it showed.** The meta servers, with their ledger, were cut off from nodes and clients for 8 s. Within 0.4 s of the heal, 32 of 32 waiting puts ended as *unavailable*, with 31 s left. If the servers were killed for as long, all were stored.

**The cause.** The client gets through before the nodes have redialed. `Puts::WhyTooFewNodes` gives nodes time to return only after the server's own confirmation has lapsed, and here it never did. The client takes the answer as final.

**The fix.** A put whose owner left it unanswered in the last 5 s does not take "too few nodes" as final. And an owner that has heard nodes for under 6 s has any put try again.

**The option not taken.** An owner that hears no node could have every put try again. Puts to a pool whose nodes are all dead would then take their whole timeout. So a put that *begins* between the heal and the first node's return is still refused at once.

**The cost.** A put that really has too few nodes learns so up to 6 s later, just after such a silence.

**The test.** `APutThatWaitsThroughACutOfTheServersIsStoredOnceItEnds`, which failed on all 8 seeds before.

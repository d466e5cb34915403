# A put returned true with a replica that was dead

**Found by** a review of `d553a18`. One holder published and was killed while the other was paused, so the two replicas were never readable together.

**Cause.** The owner only counted the nodes' answers.

**Fix.** Once all have published, the owner asks each again, and acknowledges only if all confirm and none has lost its stream. Looking only at
what the owner knows would miss a holder that lost power. Between the two questions a node does not evict the replica.

**What failed on the way.** Without that last rule, puts that ran side by side in very small nodes evicted each other between the two
questions, and 4 of 1,500 seeds had a put end as *unavailable* with no fault.

**Test.** The story `APutIsNotAcknowledgedWithAReplicaThatDiedBeforeTheOtherWasPublished`, with a kill and with a loss of power, failed on 8 of 8 seeds before.
The review's script now gets no *true*.

**Cost.** One more round trip between the owner and the holders for each put of two replicas or more, and a new field in `Order`. Not measured.

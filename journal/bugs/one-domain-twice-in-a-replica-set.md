# A replica set named one failure domain twice, so a shed replica was made again

**Found by** the simulator's seed 141085, replayed at `4ade420`.

**The cause.** A holder had been replaced by a node of its own domain, and had come back. After a takeover it reported first, and took the place of the
member in the *other* domain, which had not reported yet. Both members were then sound, so the third holder could never get back in. The set asked for two domains
and had one, so when that holder shed its replica it was made again.

**The fix.** A member whose domain an earlier member covers gives its place up to a holder of another domain (`ReplicaSets::Admit`).

**The test.** `AHolderThatCameBackDoesNotPushTheOtherDomainOutOfTheReplicaSet` failed on all eight seeds before.

**The cost.** None that we know of.

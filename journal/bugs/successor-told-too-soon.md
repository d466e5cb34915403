# A namespace at its quota lost a replica when holders changed twice

**Found by.** The developer who [built the census](sum-of-different-moments.md), a model, by reading. It had never been seen.

**Cause.** A successor is told of its place only once the member that it replaces has confirmed. `ReplicaSets::TellHolders` did not remember that, so a second change told it at once, and both counted.

**Fix.** It counts each object's unconfirmed replacements. While there are any, only further replaced members are told.

**Test.** `AtItsQuota.NorDoesASecondChangeOfHoldersWhileTheFirstIsOnItsWay` slows the owner's link to the first member, and damages the other's replica. It failed on 5 seeds of 8.

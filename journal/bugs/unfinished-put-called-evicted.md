# An heir called an unfinished put evicted, though its holders had died

**Found by** the simulator, in seed 28712422 of `9042ab2a`: "the wrong reason". The miss was right, and only its reason was wrong.

**Cause.** A mirror passes on an unfinished put's origin, and not its replica set. If no holder is left when the writer comes back, `Puts::CanMakeGood` marks the entry as described, with an empty set.
`Fates::Judge` took every empty set for one that evictions had emptied.

The first guess was a set from a disk that had shrunk, since both nodes had lost power several times. A print in `ReplicaSets::Update` showed that the set was empty from the heir's first look, beside two copies that were away.

**Fix.** The empty set of an unfinished put says nothing. The reason is then *node lost* if a copy is away, and otherwise unknown. So an unfinished put whose every replica really was evicted now has no known reason.

**Test.** `AnUnfinishedPutWhoseHoldersDiedIsNotCalledEvictedByAnHeir` failed on 8 seeds of 8 without the fix.

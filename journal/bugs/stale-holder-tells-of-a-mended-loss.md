# A holder that was away tells a new owner of a loss that had been made good

**Who found it.** The simulator, in a run by a model: seed 10636204 of `e8f6672b`. A fixer, a model, traced it with prints of the replica set.

**How it showed.** A node shed another object's spare to take a copy that no loss called for.

**The cause.** Of three holders, one was cut off and one lost power. Both were replaced, and then every replica but the absent one was shed or evicted. The shard changed hands as that holder came back.
Its set was the only one left, and still named the run that had lost power. So the new owner replaced that run again.

**No fix.** Only the old owner and the later holders knew of the first repair, and a node keeps nothing of what it has evicted. The mirror could carry each set, but that costs memory and traffic for every object, and fails if the standby dies too.
The harm is one copy of an object that is down to one replica, and it takes only free memory or an old spare's.

**The test.** `ButThereStillIsOneIfOnlyAHolderThatWasAwayIsLeftToTellANewOwner` asserts today's behaviour.

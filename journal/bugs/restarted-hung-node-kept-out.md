# A hung node that was restarted was kept out for 7 s

**Found by.** A tester of the fix for clones, a model.

**How it showed.** A node hung, and was killed and restarted on its own host, as a watchdog would. It stayed out of the pool for 7 s, and about 25 reads failed.

**Cause.** [That fix](../identity.md) made every new run wait until 11 s after the last heartbeat of one that had fallen silent, in case that was a clone's original.

**Fix.** Since `3a9aecc5`, `MayBeAClone` asks that only of a run from another source address.

**Test.** `Clones.AHungNodeThatIsRestartedDoesNotWait`.

**The price.** A silent original whose clone has its source address can again serve removed objects until its lease ends.

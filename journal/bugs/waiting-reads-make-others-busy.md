# Reads that wait for a dead owner make others busy

**Who found it.** The simulator, in a run by a model: seed 10312965 at about `72f8d23b`. It is not known how old the bug is.

**How it showed.** One meta server lost power. Two seconds later a client refused a read of a sound object as *busy*, though its link was idle.

**The cause.** `Admission` counts every read in flight. A crowd's reads of a missing key waited for the takeover and timed out, which looks like a queue that hardly moves.

**The fix.** A read that waits for a lookup stops counting, as one that waits for silent holders does. That takes 0.5 s, or half its timeout, in which the key's owner is silent to this client or puts the lookup off.

**The option not taken.** Any read whose lookup takes that long could stop counting. But an overloaded meta server would then get no relief. Such a server keeps answering other lookups, so it is not silent.

**The cost.** One more callback with each lookup. A read with a cached placement is not touched.

**The tests.** `ACachedReadIsNotBusyBesideManyThatWaitForADeadOwner` and `NorIsItAtAnyMomentOfATakeover`. Both fail on all 8 seeds without the fix.

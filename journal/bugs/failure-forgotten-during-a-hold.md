# A lost replica was never rebuilt if the other was held through a takeover

**Who found it.** The simulator, in one of 5,000 hard seeds that a model ran.

**How it showed.** A remove that never finished dropped two replicas of three. The third was held after a wipe. When it was released, the object stayed at one replica.

**The cause.** The nodes reported their failures to an entry that came from a mirror. `Reconciler::TidyAway` kept an entry for its failures only if a holder had described it, so it erased this one. The losses then passed for evictions.

**The fix.** An inherited entry is kept for its failures too.

**Wrong guesses.** Two stories with no takeover passed without the fix, since their entries had been described.

**The test.** `OutlastAHoldOfTheOtherReplica` failed on all four seeds before. The seed passes too.

# Puts were *busy* after the faults were over

**Who found it.** The simulator, once [puts outlasted a cut](puts-give-up-as-a-cut-ends.md). The developer, a model, had not expected it.

**How it showed.** After 40 cuts of 8 s, each with one put, a burst of about 15 puts with 30 s each was refused, on an idle pool.

**The cause.** The client took the waits of those puts for its usual speed. A read that waits for a fault leaves the queue, but a put did not.

**The fix.** A put leaves it too, when its owner is silent or has it try again.

**The cost.** Such puts no longer have later ones refused. Only the limit on calls in flight bounds them.

**The test.** `APutThatWaitsThroughACutOfTheServersIsStoredOnceItEnds`, which failed in this way on all 8 seeds.

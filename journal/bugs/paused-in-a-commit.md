# A put waits seconds for a node that is paused in its commit

**This bug is open in part.**

**Who found it.** A tester of the core, a model.

**How it showed.** Each of 24 pauses held up 7 to 54 of 128 concurrent puts for 1 to 5 s, where 0.5 s is promised. With a `ttl` of 2 s, most such puts then sent their bytes again until their deadlines. One published 258 replicas.

**The cause.** Only the upload has the limit of 0.5 s. The owner waits for a holder's answer until its stream closes, after 3 s. By then a short `ttl` has passed, so each further replica expired at once.

**The fix, of the second part.** Such a put ends as *unavailable*, and says why. Starting a new version was ruled out: a reader may have seen the first, and a remove of an expired object leaves no trace.
`APutWhoseObjectExpiresBeforeAllItsReplicasAreCompleteEndsAtOnce` failed on 8 seeds of 8 before.

## Still open

The wait, and so that put's failure. No fix was built. The owner would have to give a holder up after 0.5 s, while it still counts as up. `Present` would then have to leave out its ordered copy,
and a node that is merely behind with its orders would have every put sent twice, in an overload. `APutStillWaitsSecondsForANodeThatIsPausedInItsCommit` shows it.

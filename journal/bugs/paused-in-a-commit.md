# A put waits seconds for a node that is paused in its commit

**Who found it.** A tester of the core, a model.

**How it showed.** Each of 24 pauses held up 7 to 54 of 128 concurrent puts for 1 to 5 s, where 0.5 s is promised. With a `ttl` of 2 s, most such puts then sent their bytes again until their deadlines. One published 258 replicas.

**The cause.** Only the upload has the limit of 0.5 s. The owner waits for a holder's answer until its stream closes, after 3 s. By then a short `ttl` has passed, so each further replica expired at once.

**The fix, of the second part.** Such a put ends as *unavailable*, and says why. Starting a new version was ruled out: a reader may have seen the first, and a remove of an expired object leaves no trace.
`APutWhoseObjectExpiresBeforeAllItsReplicasAreCompleteEndsAtOnce` failed on 8 seeds of 8 before.

## The wait

**The fix.** The owner looks at a commit every 0.1 s. If every holder that has yet to answer has been silent through four looks, and other nodes could stand in, it goes on as if their streams had closed.
A put that was preparing is aborted, and starts again. One that was committing or confirming makes its replica good elsewhere. Until the node is heard again it is *stalled*, and its copy does not count towards an unfinished put.

An earlier fixer feared that an overload would have every put sent twice. But a node that is behind with its orders keeps answering earlier ones, so it is not silent. Looks are counted, and not time, so that an owner's own pause gives up nobody.

**On real processes,** 32 threads put to 4 nodes, and each node was paused once, for 0.45 to 4 s. Each row is one run, on four cores that other tests shared.

| Servers | Puts, all *true* | Over 0.6 s | Longest |
| --- | --- | --- | --- |
| `217af9ec` | 20,439 | 19 | 3.04 s |
| With the fix | 18,151 | 1 | 0.94 s |
| With the fix, and nodes of `217af9ec` | 18,197 | 0 | 0.56 s |

The put of 0.94 s was not traced. It may have met the paused node a second time, which placement makes unlikely but allows.

**The cost.** A timer for each commit. A pause of 0.4 to 3 s now has some bytes sent again, and can leave a surplus copy.

**What is left.** A put still waits up to 3 s if its stand-in is paused too, in its own commit (`APutStillWaitsSecondsIfTheStandInIsPausedToo`). With no node to stand in it waits, as it must. A put whose `ttl` is shorter than the wait is still *unavailable*.

**The tests.** `StalledHolder.CostsAPutHalfASecond` pauses a holder at each of the three steps, and fails on all 12 seeds without the fix. The other stories in its file have the holder come back at bad moments.

Two stories needed the old wait, and were changed. `APutWhoseObjectExpiresBeforeAllItsReplicasAreCompleteEndsAtOnce` has a `ttl` of 0.2 s, and its old form now asserts success, as `ButATtlOfSecondsOutlastsTheWaitForAPausedHolder`.
`NorDoesAWaitForAHolderToPrepare` has two nodes, so that its put still waits for longer than its `ttl`.

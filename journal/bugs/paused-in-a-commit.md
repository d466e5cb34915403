# A put waits seconds for a node that is paused in its commit

**This bug is open in part.**

**Who found it.** A tester of the core, a model.

**How it showed.** Each of 24 pauses held up 7 to 54 of 128 concurrent puts for 1 to 5 s, where 0.5 s is promised. With a `ttl` of 2 s, most such puts then sent their bytes again until their deadlines. One published 258 replicas.

**The cause.** Only the upload has the limit of 0.5 s. The owner waits for a holder's answer until its stream closes, after 3 s. By then a short `ttl` has passed, so each further replica expired at once.

**The fix, of the second part.** Such a put ends as *unavailable*, and says why. Starting a new version was ruled out: a reader may have seen the first, and a remove of an expired object leaves no trace.
`APutWhoseObjectExpiresBeforeAllItsReplicasAreCompleteEndsAtOnce` failed on 8 seeds of 8 before.

## The wait

It is open, and so is the failure of a put with a short `ttl`. `APutStillWaitsSecondsForANodeThatIsPausedInItsCommit` shows it.

**An attempt, which was undone.** It is in [paused-in-a-commit.patch](paused-in-a-commit.patch), with its stories. The owner looks at a commit every 0.1 s. If every holder that has yet to answer has been silent through four looks, and other nodes could stand in, it goes on as if their streams had closed.
A put that was preparing is aborted, and starts again. One that was committing or confirming makes its replica good elsewhere. Until the node is heard again it is *stalled*, and its copy does not count towards an unfinished put.

An earlier fixer feared that an overload would have every put sent twice. But a node that is behind with its orders keeps answering earlier ones, so it is not silent. Looks are counted, and not time, so that an owner's own pause gives up nobody.

**On real processes,** 32 threads put to 4 nodes, and each node was paused once, for 0.45 to 4 s. Each row is one run, on four cores that other tests shared.

| Servers | Puts, all *true* | Over 0.6 s | Longest |
| --- | --- | --- | --- |
| `217af9ec` | 20,439 | 19 | 3.04 s |
| With the fix | 18,151 | 1 | 0.94 s |
| With the fix, and nodes of `217af9ec` | 18,197 | 0 | 0.56 s |

The put of 0.94 s was not traced. It probably met the paused node a second time, as below.

**Its cost.** A timer for each commit. A pause of 0.4 to 3 s has some bytes sent again, and can leave a surplus copy.

**What it left.** A put still waits up to 3 s if its stand-in is paused too, in its own commit (`APutStillWaitsSecondsIfTheStandInIsPausedToo`). With no node to stand in it waits, as it must. A put whose `ttl` is shorter than the wait is still *unavailable*.

**Its tests.** `StalledHolder.CostsAPutHalfASecond` pauses a holder at each of the three steps, and fails on all 12 seeds without the fix. The other stories in its file have the holder come back at bad moments.

Two stories needed the old wait, and were changed. `APutWhoseObjectExpiresBeforeAllItsReplicasAreCompleteEndsAtOnce` has a `ttl` of 0.2 s, and its old form now asserts success, as `ButATtlOfSecondsOutlastsTheWaitForAPausedHolder`.
`NorDoesAWaitForAHolderToPrepare` has two nodes, so that its put still waits for longer than its `ttl`.
A tester judged both weaker than before. They are as they were again.

## Why it was undone

A tester of that fix, a model, kept a queue on the links to the meta servers. Nothing was lost and every server answered, yet puts failed.

| Round trip | Before | With the attempt | Undone |
| --- | --- | --- | --- |
| 0.85 s, 16 nodes | 8 of 8 *true* in 5.3 s, with 2 uploads each | 5 of 8 time out; 4 to 16 uploads each | 4 of 4 *true* in 5.3 s, with 2 each |
| 1 s, 8 nodes, and the client's link is clear | 2 of 2 *true* in 3.2 s | 1 of 2 times out at 20 s, after 52 uploads | 4 of 4 *true* in 3.0 to 3.2 s, with 2 each |

**The wrong guess** was that a healthy node is never silent for 0.4 s after an order. An idle one sends only a heartbeat a second, so a long round trip looks the same.
The late answers then made those nodes stand-ins again. Each turn was a new put to the owner, so nothing counted the turns. That is worse than a wait of seconds, and adds load to a congested network.

The tester also saw puts take 0.92 to 1.04 s when nodes were paused in turn. By reading, the client still avoided the node that had been paused before, so the owner chose the stalled one again.

**Untried.** The owner could lengthen its patience when a given-up order is answered after all, or with each give-up of a key. Or it could give up only if another holder has answered. No tester was left to try any of these.

**The guard.** `APutDoesNotStartAgainBecauseEveryNodesLinkToTheOwnerIsSlow` fails on all 8 seeds with the patch.

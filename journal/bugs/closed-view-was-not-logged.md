# Changes waited for the dead after fewer deaths than the table says

**Found by** seeds 11100203, 43003516 and 10000367 of `217af9ec`, and first seen by the developer of the metadata, a model.

**Cause.** A build that printed the views which would not close gave the same traces. In the first two seeds it was the pool's first view, with one node and one server, both dead. In the third it was three views without names, after a wipe.
Each had been superseded under a live owner, which could close it at once. But a closed view stays in the log for 8 to 11 s, and only that owner's memory said that it was closed.

**Fix.** The owner takes the servers out of a view that has closed, which every release reads as closed. It does so for views that are smaller than the present one or have no names, since others need as many deaths as the table says.
Allowing polls only of views that have stood for a lease was the other proposal. It would stop reads if the ledger failed just after any node came or went.

**Tests.** The stories `OneDeathOfFourHoldsNothingUpJustAfterThePoolHasGrown` and `NodesThatRunAgainAreEnoughSoonAfterAWipe` each failed on 4 of 4 seeds before.

**A second cause.** Naming drives gave seed 40000173 a run in which the same happened. The owner compared the sizes only at the moment at which a view closed, and the pool grew afterwards.
It now compares them for as long as the view is in the log. The story is `NorIfItGrewOnlyAfterItsFirstViewHadClosed`.

**Cost.** Up to one more entry in each shard's log when nodes join.

**The second fix.** A view without names could not close if its server died before the wipe was repaired, its nodes all restarted empty, and the owner that had heard them was gone too.
That owner now logs the hashes of those nodes' addresses with the view, a quarter of them and 16 more. A later owner counts each address at which a node answers that has a later view.
Names in the marks would also cover an owner that logged nothing, but 600 of them would go to every node for each view of each shard. The story is `AViewWithoutNamesClosesOnceEveryNodeRunsAgain`, which expected the failure before.

# A removed object was read beyond a partition, once clones answered at a quarter of the addresses

**Found by** the model of the membership, and shown in a story. It was fixed once, and the fix was undone for availability: see [new-runs.md](../new-runs.md).

**Cause.** A voter at whose address another run answered counted towards closing a view. If that run was a clone, the original still voted in the polls of a server beyond a partition, and kept its lease while the pool acknowledged removes.

**Fix.** Only a voter's own word counts, or an operator's. The rule is gone from `Closings::VotersHaveMovedOn` and from the model.

**Tests.** `OneDoesNotEndTheWaitForOriginalsThatAServerPollsBeyondAPartition` is the story of the known issue, turned round.
`AfterAPowerCutThatLeavesAServerDeadReadsGoOnAndChangesWaitUntilItIsForgotten` checks the price, and that reads go on and the status names the server.

**Cost.** The pool cannot tell those clones from a power cut after which one meta server stays dead. So after such a cut, changes to the keys that the earlier runs may hold are *unavailable*. If the other servers lost power too, that is every change.
It lasts until that server runs again at its address, an operator runs `rangewell forget` on it, or 2.2 hours have passed. Reads go on.

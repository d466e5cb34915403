# A node whose address was taken for ten minutes needed an operator

**Found by** a tester of clones, a model. It was narrowed from dropping its objects to staying out, and listed as a known issue.

**Cause.** Receipts belonged to an address, and ended when another run there had caught up. Nothing else can prove a run that has left the roster.

**Fix.** Receipts belong to the run, and a lapsed node is judged by them. [lapsed-runs.md](../lapsed-runs.md) has the options, the cost and what is left.

**Two gaps,** which a tester, a model, found on real processes. A key that was removed in the node's first 2 s away had no receipt, so an overflow trimmed its tombstone, and that one replica kept the whole node out. A remove now issues the receipts of the copies that it passes by.
And a remove said *false* of a lapsed node's object. It now says *true* for as long as the receipt lasts, so also of what a crashed run took along. `EvenIfAKeyWasRemovedJustAsItWentAndRemovesStillSayTrue` has both.

**Tests.** In `Clones.SoDoesOneThatIsLater` it keeps its live object, and drops a removed and a replaced one, through cold takeovers and overflows.
`DeadRunsReceiptsTakeNoRoomFromASleepers` and `ButNotForTheSakeOfARunThatHasCrashed` check that the receipts which now last cost nobody else.
`ButOneWithoutReceiptsStillStaysOutWholeUntilItIsToldToDrop` shows what is left.

**On real processes,** by the tester's script, once, on a busy machine: with early removes and an overflow, all 31 objects that only the lapsed node had were read. No remove gave a wrong answer.

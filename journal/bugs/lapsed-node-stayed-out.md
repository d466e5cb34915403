# A node whose address was taken for ten minutes needed an operator

**Found by** a tester of clones, a model. It was narrowed from dropping its objects to staying out, and listed as a known issue.

**Cause.** Receipts belonged to an address, and ended when another run there had caught up. Nothing else can prove a run that has left the roster.

**Fix.** Receipts belong to the run, and a lapsed node is judged by them. [lapsed-runs.md](../lapsed-runs.md) has the options, the cost and what is left.

**Tests.** In `Clones.SoDoesOneThatIsLater` it keeps its live object, and drops a removed and a replaced one, through cold takeovers and overflows.
`DeadRunsReceiptsTakeNoRoomFromASleepers` and `ButNotForTheSakeOfARunThatHasCrashed` check that the receipts which now last cost nobody else.
`ButOneWithoutReceiptsStillStaysOutWholeUntilItIsToldToDrop` shows what is left.

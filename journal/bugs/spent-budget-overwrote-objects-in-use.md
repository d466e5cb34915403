# A drive that lived on its daily budget overwrote objects in use

**Who found it.** A tester of the core, a model, on `c08c5657`.

**How it showed.** With no fault, an object that was read from a drive ten times a second became a miss, beside 110 idle ones. So did one that was only touched, with a quarter of the budget unused.

**The cause.** A move without budget was skipped. Smaller saves took each byte as it accrued, and overwrote the object. A move also got the last quarter only if the object had been read in this run.

**The fix.** While a move is due and lacks budget, saves are declined, so the budget builds up. Every move may use the last quarter. One that a whole day's budget would not cover is still skipped, or it would stop all saves.

The cost is the new objects that are evicted unsaved meanwhile. As before, moves get about half of what a drive writes at most.

**The test.** `SavesLeaveTheBudgetToAMoveThatIsDue` failed without the fix. `AMoveThatNoDaysBudgetCoversHoldsNoSaveUp` guards the other side, and passed before too.

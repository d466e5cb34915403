# An undeclared restore could stop the pool for good

**How it showed.** In a review of `d553a18`, the simulator restored the ledger while its answers were cut off. The pool did not serve a minute after the last fault.

**The cause.** Beats that landed unanswered brought the revision up again, so nobody noticed the restore. The servers then held a later map than the ledger's. They ignored the earlier one,
and every change that they tried was guarded by theirs.

**The fix.** A map that has gone back is evidence of a restore, like a revision that has.

**The test.** `ARestoreIsNoticedByItsMapIfTheRevisionHasCaughtUp` failed before.

**The cost.** Each poll compares two maps. Not measured.

# Reads were unavailable during a remove that was only slow

**Who found it.** A tester, a model, as [a lead](../fixing-the-known-bugs.md#leads).

**How it showed.** With no fault, five calls were *unavailable* well before their deadlines, since their key was being removed. That run was not repeated. A story gives the same answer if one holder's link is late.

**The cause.** The owner said "unavailable" of any key that was being removed, and a client waits that out for only 0.1 s. A remove takes longer if a node or the ledger is busy.

**The fix.** The owner has the client try again, as it does for a key that is being written. It says "unavailable" only if the remove must wait for a silent node's lease.

**The cost.** If a holder is paused, such a read now waits until that counts as down, which takes up to 3 s. One with `fail_fast` does not wait.

**The tests.** `AReadWaitsForARemoveThatIsOnlySlow` and `ButNotForARemoveThatAwaitsASilentHoldersLease`. The first fails on all 8 seeds without the fix.

# After a wipe in mid-upgrade, meta servers refused every node

**Who found it.** A tester of the fixes, a model. It came with one of them, and was never released. `EveryFieldOfEveryRequestHasALimit` failed too, but had not been run.

**How it showed.** With one server of `217af9ec` and one newer, the ledger was wiped. The servers then hung up on each node as malformed, through any restart that kept its memory or disks.

**The cause.** A repaired view had a new field, which only belongs in the log. The older server copied it into marks unseen, and nodes repeat their marks.

**The fix.** In the ledger that field lies outside the view. Writing it as single numbers would have passed the older check, but only up to 64 of them.

**The test.** `ARepairedLogStoresNoAddressesInItsViews`, which fails on all four seeds if the addresses are left in the views. The tester's script shows no harm now.

# Objects with attributes were evicted beside an empty drive

**Found by.** A tester of storage, a model.

**How it showed.** Objects of 1 MiB with 100 KiB of attributes filled the allowance before the pages, and none was ever saved.

**Cause.** `SaveAhead` looked only at pages, and ran after `MakeAllowance` had evicted.

**Fix.** It runs first, and keeps an eighth of the allowance outgoing too, from the namespace that is furthest over its share. `GiveUpOne` takes those first.

**Test.** `RoomTest.ObjectsThatFillTheAllowanceBeforeThePagesAreSavedToo`.

**A wrong first try.** It took the namespace's oldest outgoing replica, saved or not. The test passed until a merge changed which of several equally old ones came first.
I then guessed that its drive was too small. Those that may yet be saved now go last.

## Records in both tiers

The script still lost 13 of its 1,200 objects. They were saved, and went when the drive's own allowance for records was full, at 644.
A replica that is in memory and on a drive counted in both allowances. A copy of the script with 1,100 objects loses none.
Charging the drive only when a replica leaves memory was rejected on paper: a repair or a quota that moved one out would then evict another.

**The fix.** An eighth of memory's allowance is always unused or saved ahead. The drives may now use that too, as far as it is unused or holds the very same records. A replica that leaves memory only moves from the one part to the other, so that evicts nothing.
After a restart, a copy shares the manifest of the kept replica. Saves for copies keep to the old limit.

**The test.** `TheRecordsOfObjectsThatAreInBothTiersCountOnce`.

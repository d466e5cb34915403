# A drain evicted thousands from a drive that was five sixths empty

**Found by.** A tester of storage, a model.

**How it showed.** A drain into a node that was near its allowance for the records of what is on disk exited with 0, and that node evicted its oldest objects.

**Cause.** The room for copies counted only the drives' bytes. Each save that a copy set off then called `KeepToAllowance`.

**Fix.** A save for a copy [begins only when there is heap for its record](../room-for-copies.md), and the node offers no room without that.

**Test.** `RoomTest.CopiesStopWhenTheAllowanceForTheDrivesRecordsIsFull`. Before, its copies never stopped. The script now shows no harm.

**The price.** Such a drain ends with objects left, and says so.

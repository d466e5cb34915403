# A remove that joined a clear was acknowledged with no tombstone for disks

A clear logs its tombstone for disks only at its start and its end. A remove of a key that the clear was retiring waited for that retirement, and was acknowledged with it.
The first tombstone might not have reached the ledger by then. If the owner died and the holder started from its disk, the removed version could come back.

It was found by reading, ten minutes after clears and lasting disks had met. A remove that joins a clear's retirement now makes it log a remove's tombstone.

Test: `ARemoveDoesNotRelyOnAClearThatFails`, which saw the early acknowledgement before the fix.

# A disk that is both held and served is emptied by the next restart

**Who found it.** A tester of the fixes, a model.

**How it showed.** New meta servers founded a pool without `init`, while its nodes still ran `217af9ec`, with disks and no custodian. The nodes were upgraded one by one. After ten removes they were restarted again, before any had saved an object, and 87 of the other 90 objects were lost. By reading, a wipe in mid-upgrade does the same.
This came with [the holding of disks](../empty-ledgers.md).

**The cause.** An old label names no founding, so `DiskLabels::TakeFound` holds the drive. But the ledger vouches for the label, so its replicas are served too. `DiskLabels::Write` goes on writing the old label, and reports the new one as durable. The checkpoint then passes the label that is really on the disk.

**The fix.** A drive's hold ends once any shard believes its label.

**The test.** `ADiskThatIsServedIsNotHeld` fails on all four seeds without the fix. The tester's script shows no harm.

**What is left.** If the node has another drive that is empty or still held, `status` goes on counting the served replicas as held until the node restarts.

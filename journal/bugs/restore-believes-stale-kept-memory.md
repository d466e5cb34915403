# After a restore, stale kept memory is believed, and removed objects return

**This bug is open.**

**Who found it.** A tester of the fixes, a model.

**How it showed.** A node stopped, and its custodian kept its memory. Another user's node ran at that address, and 60 objects were removed. A backup was taken and restored, and the first node started within the custodian's 10 minutes. All that it had kept was read again, though the backup had every remove.
`217af9ec` drops those shards: this came with [the fix for an earlier run](backup-named-the-run-before.md), whose entry admits it as a cost.

**The cause.** `Views::IsOnRoster` does not look for a later run in the seat if the memory's last lease is older than the repair. The backup has the removes' floor, so the base is not raised, and it has no tombstones for a run that was proved gone.

**The fix to try.** Skip that check only if the node's last sync is no earlier than the backup's floor. Or have a custodian free a deposit whenever any user's node asks for it.

**What was tried.** Taking the shortcut only for a node that was synced at the floor or later did not mend the story, and was undone. A remove that leaves no tombstone does not raise the floor.

**The test.** `MemoryOfTheRunBeforeIsStillBelievedAfterARestore` asserts today's behaviour.

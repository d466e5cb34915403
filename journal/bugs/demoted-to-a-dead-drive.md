# Objects in use left memory for their copies on a dead drive

**Who found it.** A tester of the core, a model, on the real programs.

**How it showed.** 20 promoted objects were in memory and on a drive, which then failed every request. Puts of a third of the memory followed 8 s later. All 20 became misses, while 277 of 280 unread objects stayed. A quota did the same.

**The cause.** `CanLeaveMemory` asked only whether a copy exists. A dead drive saves nothing more, so those replicas were the only ones that seemed free to take.

**The fix.** A replica in use leaves memory early only for a drive that is sound, as a keeper already required. A quota waives it instead.
A repair, a promotion or a quota takes an outgoing replica's memory only if its drive is not resting or failing. A put still does, since that replica is the next to be evicted anyway.

**An option that was dropped.** The tester proposed that such a replica cease to yield to its quota. A promotion would then have cost another object.

**The cost.** For a minute after a damaged copy, a put that outruns the drive evicts the least recently used replica, where it could have sent one in use back to the drive. A namespace exceeds its quota by what is waived.

**What is left.** Nothing shows that a drive has died until a request fails. That takes up to 5 s, which is the time between labels.
The tester's script now loses none of the 20, nor with a quota that is set after the failure. With one that is set before, it still loses 14. By reading, those had [left memory for the quota](../quotas-and-disks.md#the-price) while the drive was sound.

**The tests.** `NoPutSendsAnObjectInUseToADriveThatHasFailed` and those that follow it.

## What the fix broke

A tester of the fixes, a model, flipped one bit on a drive. For a minute puts then evicted unsaved objects in place of those that the drive had, and 55 to 67 were lost.

Only a drive that is resting or failing now keeps objects in memory. `OneDamagedCopyKeepsNoOtherInMemory` failed before that.

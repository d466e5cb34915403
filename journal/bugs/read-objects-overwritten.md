# Objects that had been read were overwritten on an idle drive, or after a restart

**Who found it.** A tester of storage, a model.

**How it showed.** 50 neighbours on a drive were read once, and slow puts overwrote many of them. After a graceful restart none that had been read was carried on, and a drain treated the oldest objects as the newest.

**The causes.** Moves pause when they are too far ahead of saves, and that pause also cleared the flag that lets them go on while the drive is idle. Which objects had been used, and when, was only in the process's memory.

**The fix.** The pause keeps the flag. A label has a second bitmap, of the objects that have been used, so that outlives a crash too. Kept memory has the last use of each replica that is only on a drive.
Ages are not in the label: they are on the kernel's clock, and would take 8 bytes an object at each label. So without kept memory a drive's objects all count as just used, though they are still overwritten in their order.

**The tests.** `ManyNeighboursThatWereReadAreAllCarriedOnEvenAfterARestart` and `KeptMemoryHasTheAgesOfWhatIsOnlyOnADrive`.

**The cost.** Up to one more bit for each object in a label, and 16 bytes in kept memory.

Saves could still overtake the moves. [What a full drive keeps](../what-a-drive-keeps.md) has the rule that replaced them.

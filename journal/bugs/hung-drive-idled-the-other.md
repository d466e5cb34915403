# A drive whose writes hung kept a sound one idle

**Who found it.** A tester of the core, a model, on `c08c5657`.

**How it showed.** A node of 64 MiB with two drives took two objects of 4 MiB a second. One drive's writes hung, and 25 to 31 of 50 objects were evicted unsaved.

**The cause.** The hung drive had written least, so the other left the work to it unless a backlog grew. With two or three objects outgoing, none did. The object that hung also counted as memory that was about to be free.

**The fix.** A drive *lags* once it has had writes under way for a quarter to half of a second without a break. Among drives with room it then ranks last, and what is being saved no longer counts as coming.
The ranking alone left 3 to 5 of the tester's 50 lost, and changed nothing in the unit test, which is how the second cause showed. With both mended, the tester's 3 to 5 were still lost, since a drive then lagged only after 2 s.

Ranking by whether a drive is busy at this instant was weighed. Two drives could then each leave an object to the other, and neither be woken.
So until it lags, a hung drive still costs what a node with only that drive would lose.

**The test.** `LargeObjectsGoToTheOtherDriveWhileOnesWritesHang` lost 12 objects without the fix.

## Still open

A tester of the fixes, a model, drained 50 MiB onto such a node, whose memory was full of objects of 8 MiB. The drain timed out after 45 s, as it did before the fix. Nothing was lost.
By reading, a copy still counts what the hung drive has, or is saving, as memory that is about to be free. No fix was built: no tester was left to try one. `ButARepairStillFindsNoRoomBesideIt` asserts today's behaviour.

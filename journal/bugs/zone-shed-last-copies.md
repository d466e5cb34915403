# When a zone died, healthy nodes shed last copies

**How it showed.** With 80 of a full pool's 240 nodes killed under load, 3,499 objects lost their last live copy to shedding, 2,280 of them
from 3 to 14 s after the kill. With one of four nodes paused, 2 of the 27 objects that had a surviving replica were shed.

**The cause.** The owner's lease to shed named at most 64 silent keepers, forgot them after 10 s, and needed up to 3 s to notice one.

**The fix.** [A node asks the keeper itself](../asking-the-keeper.md). In both cases no last copy is shed now, in any second.

**The tests.** `NoSpareIsShedWhoseKeeperHasJustLostPower`, `PutsIntoAFullPoolCostNoObjectItsLastCopyAfterAPowerCut`, and the stories beside them.

# A put beside a drain evicted an object that had not been saved yet

**Found by.** A tester of storage, a model, as a lead: a drain with light puts once lost one object of 500.

**Cause.** Copies could take every saved replica. The next put then took one that was waiting for a drive.

**Fix.** Copies and promotions leave a 16th of memory free or saved.

**Test.** `RoomTest.CopiesLeaveSavedReplicasForTheNextPuts` had 4 evictions for 4 puts. The lead's own run was not repeated, so this may not have been its cause.

# Last sound copies were shed for a keeper whose drive had failed

**Found by.** A tester of storage, a model.

**How it showed.** A keeper logged that it could not write to its drive. Over 3 s later, another node shed its spares on that keeper's word.

**Cause.** `Store::WillKeep` asked only whether the copy was near its drive's end.

**Fix.** It says no while the drive is resting, stalled or failing reads, and for a minute after it has given a damaged object.

**Tests.** `RoomTest.AKeeperDoesNotVouchForADriveThatHasFailedAWrite` and `NorForOneThatHasFailedARead` both failed before. The script now shows no harm.

**Tried and taken out.** The same answer to a drain's roll call. One failing drive would then hold up the drain of every node that shares objects with it, though the drain has just made a sound copy.

**The price.** Meanwhile those spares count as last copies. A drive that has failed, and that nothing has touched since, is still believed until its next label, in 5 s.

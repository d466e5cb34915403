# A witness that came after the repair made held nodes drop their shards

**Who found it.** A fixer, a model, by reading. A tester, also a model, then showed it on the real programs, where a node lost 251 to 260 of 300 objects.

**How it showed.** In the simulator, one node alone witnessed a remove, and returned 20 s after the wiped log had been repaired. The nodes that had waited for it then dropped the whole shard.

**The cause.** The log had gone on, so the witness's mark counted as a second history, whose tombstones are of no use. The base rose to its floor.

**The fix.** `OpenGaps` already knew that this is [no fork](late-witness-taken-for-a-fork.md). `MakeUpForLostEntries` now asks the same function, and logs the tombstones again if all the log's own epochs are above the witness's. They can then end no later put.

**The test.** `OneThatComesAfterTheRepairCostsAbsentNodesOnlyWhatWasRemoved`.

**After a restore that nothing showed,** the histories really have forked. The tester saw 500 removed objects still served 23 s after their witnesses had returned. A fork's tombstones are now logged too, with stamps no later than the log's first epoch apart (`RecallFromFork`).
They vouch for no node, but end those objects. Removes that the witnesses no longer have stay undone. Tests: `AForksRemoveEndsWhatWasPutBeforeIt` and `ButNoPutThatTheRestoredLogHasTaken`. Both fail if a fork's tombstones are discarded, and the second if they keep their stamps.

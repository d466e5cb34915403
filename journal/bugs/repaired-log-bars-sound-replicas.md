# A wipe, a restore or one lost write of the ledger costs sound replicas

**This bug is open.**

**Who found it.** A tester of the known issues and one who checked a record of clients' calls, both models. The documents had admitted both cases as limits.

**How it showed.** A node was stopped, and the ledger wiped under its running meta server. Its disk's objects were not served again, though it had missed no change. And if the ledger loses one change that an absent node missed, that node drops the whole shard.

**The cause.** A mark says how far a log had come, but not what was in it. So a repair (`meta/log/log_state.cc`) can only bar every label, and every absent node, from before it.

**The fix to try.** Marks carry the latest tombstones and the checkpoint: step 4 of [doubt.md](../doubt.md), which so far is only in the model.

**The test.** `ADiskThatMissedNothingIsStillNotServedAfterAWipe` and `OneLostWriteStillCostsAnAbsentNodeTheWholeShard` assert today's behaviour.

# A remove said *false* of an object that it ended

**Found by** testers and reviewers, all models. It was [looked at twice, and left](remove-says-false-for-a-silent-holder.md#what-is-left).

**Cause.** Only the index was asked. It forgets what is on a held or left-out drive, what only absent nodes have once that is over 4,096 entries and half of the shard, and all of an absent node's at a cold takeover.

**Fix.** The receipts know of all three. Each now also has its version's stamp and expiry, so the tombstones tell whether it is still alive. A remove that finds nothing in the index asks them (`AbsentHolders::VersionAway`).
A receipt counts only while its run, or one of its drives, is really away. For that a node's heartbeat says how many of its drives are silent.

A receipt has only a hash of the version, so the remove's second call names that hash. If the holder has come back in between, the entry is matched by it. Otherwise the remove would log a tombstone and leave a served replica.

| Option | Outcome |
| --- | --- |
| Nodes list held replicas as away | It needs a further paged inventory and a state of a copy, and covers neither a left-out drive nor the forgotten entries |
| Keep entries while they have a receipt | The mirror drops them, so any takeover undoes it |
| **Ask the receipts** | One rule for all three |

**Also.** An aborted put left an entry that named the absent holder but had lost the old version's expiry, so a remove said *true* of an expired object. The abort now restores that expiry.

**Tests.** `OnlyTheFirstRemoveSaysTrueOfWhatOnlyAHeldOneHas` is the story of the known issue, turned round, and now also has a cold takeover. The rest are in `RemovingByReceipts`.

**Cost.** A receipt takes about 26 bytes in the ledger and 48 in memory, where it took 16 and 24.

**What is left.** The answer is still *false* where there is no receipt, while a new owner is reading them, and for those that an earlier release wrote. The key was a miss then, which is what promise 7 says. A clear's count leaves such objects out, since a receipt has no key.

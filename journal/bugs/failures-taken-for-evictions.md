# Three ways in which a lost replica was not made again

**Found by** four of the simulator's seeds at `217af9ec`, in a run by a tester, a model. A build that printed each review of the key gave the same traces, and showed three causes.

| Seeds | Cause | Fix | Story |
| --- | --- | --- | --- |
| 45001734, 45009099 | An inventory's replica was dropped for a clear's tombstone that never reached the ledger. The entry did not note why, so it passed for evicted | It is marked as failed while its version is still listed | `IncludeADropForAClearThatNeverTakesEffect` |
| 5023848 | One replica was damaged and the other away. A put replaced the entry, and was aborted. When the version came back, nothing said that the first had failed | The owner also remembers the failures that a node reports between inventories, up to 4,096 for each node and shard | `OutlastAPutThatIsAbortedWhileTheOtherHolderIsAway` |
| 45010358 | A paused server read a node's word that it was restarting only after a successor at its address had dialed. Repairs then waited for a further minute | That word is ignored while another node at the address is up, unless that has failed to answer there | `AreNotAwaitedForARestartThatIsOver` |

**A wrong guess.** The second fix at first remembered a failure only if another holder was unheard. A holder that has just been paused is still attached, so the story went on failing.

**Cost.** Up to about 300 KiB for each shard and node that loses so many replicas, until it is next attached.

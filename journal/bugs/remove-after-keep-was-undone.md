# A remove just after `recover --keep-unproved` was undone

**Found by** a reviewer of the recovery, a model, in a draft story. It was listed as a known issue, with no test.

**Cause.** A remove logged a tombstone only if its owner knew of a node or a disk that it passed by. After `forget absent` it knows of none, and a node that an operator has had kept is unknown to it until that node reports.

**Fix.** Every remove logs a tombstone. That deletes two shortcuts in `Retirements`. The other choices were to log every change while the map lists a kept stock, or to have `recover` wait until the node has listed. Each is a further rule, and closes only this case.
This one also makes the stale one of two copies of a run drop the object when it next lists.

**Test.** `ARemoveJustAfterAnOrderToKeepThemIsNotUndone`.

**Cost.**

- A remove waits for one write to the ledger, and for three nodes to witness it, as in a pool with disks. Removes that come together share a write.
- Removes fill the log in time: 30% of the ledger's quota, and 16 million tombstones in the meta servers' memory, which each takeover reads in the background.
- A remove is refused as *busy* while etcd is over 90% full, or its shard has had a whole log's worth within 11 s: 6,400 a second with 256 shards, and 400 with 4,096.
  A tester, a model, reached that by removing one absent key again and again. Such removes now share a tombstone in the head: `RemovesOfOneKeyTakeNoMoreRoomThanOne`.
- A put in that same moment still logs nothing. If its version is evicted before the kept node lists, the older one is served, which the operator's order allows.

**On real processes,** by the tester's script, once, on a busy machine: beside 886 removes a second of one key, none of another tenant's 15 calls was refused.

# A lost `forget` emptied a node that had fallen asleep earlier

**How it showed.** A node is paused, a second dies and is forgotten, and the ledger is wiped or restored. The first woke and dropped its shards, though no key had changed.
`AnEarlierSleeperKeepsItsObjectsIfTheLedgerLosesAForget` failed on 7 seeds of 8.

**Cause.** `forget` raised the floor past the forgotten node's last sync, since [nothing else shuts that node out of a lost log](forgotten-node-after-a-wipe.md). The sleeper was below that floor too.

**Fix.** A forgotten node stays in the log as an absent one, with a flag. Nothing waits for it, and it drops the shard if it returns, as before. But changes to its keys leave tombstones, so the floor need not move.
It leaves the log when every other node on the roster has been synced since it left, when a tombstone has raised the floor past it anyway, or when the log is full.
So it costs each shard one more entry with tombstones at most.

**The model** had excused this loss, and no longer does. Without `ForgetAwaitsSleepers`, seed 10000618 shows it. It is not enough to wait for absent nodes:
a sleeper that is still in a view, or has just joined one again, needs the same (`ForgetAwaitsMembers`, seed 10001704).

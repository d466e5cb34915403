# A server with an empty ledger took the pool over during an outage

**How it showed.** One of three meta servers had a mistyped `--ledger`, and was rightly ignored. Then etcd was away for 6 s. The stray took its own ledger for a wiped one, adopted the pool's id, and attached the nodes.
When etcd came back, a paused node lost 190 of 1,000 acknowledged objects. Cut off together with some nodes, the stray served removed objects, and 896 of 1,500 came back for everyone.

**The causes.**

1. A node called itself an orphan 3 s after its servers' last confirmation, to anyone.
2. A repair raised the log's base to the log's own floor, although its own tombstones were all there. Without any stray, that cost three nodes that had been cut off through a wipe all their 868 objects.
3. Raising the base deleted the tombstones below it, which a node that the stray had synced still needed.

**The fixes.** A node is no orphan while a server of its pool answers at all, nor ever to a server whose pool it has seen alive beside its own. A repair raises the base only to the floors in marks that the log lacks.
Tombstones leave only when they are over their budget.

**The tests.** `AServerWithAnEmptyLedgerDoesNotTakeThePoolOverInAnOutage` failed on all eight seeds before. `NodesThatWereCutOffThroughAWipeKeepWhatNoChangeHasEnded` is the tester's second script as a story.

**What is left.** A stray that first meets its nodes inside a partition, with no right server in reach, looks like a new server after a wipe. That is the case of two ledgers, which cannot be won.
A developer, which was a model, showed it on real processes, by pausing each side in turn. With one, two or all of three nodes on its side, the stray took the pool's id, and acknowledged a remove after 17 s. The other side then served that object.
Where both sides had made changes, removed objects were read for some seconds after they met. Both removes then held, but in one run a put that the stray had acknowledged was a miss.
In four of five runs, a client that had been given only the right server still failed some or all of its reads as the run ended, 10 s or more later. Nothing was tried against this.
Test, expected to fail: `test_a_server_on_a_wrong_ledger_does_not_serve_one_side_of_a_partition`.

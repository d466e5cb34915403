# A meta server that missed an upgrade took the pool over

**Found by.** A tester of the operator's tools, a model, on real processes.

**How it showed.** A pool of `af5ea743` was upgraded while one host was down, and that host then started the program that it had.
On etcd its meta server joined the ledger, and took every shard once the others were away: 200 of 200 objects missed, and 20 removed ones returned.
On SQLite its start was enough: it "mended" the file by copies that were no longer kept up, and both new servers halted.

**Cause.** Only nodes and meta servers checked each other's release. The map had kept its key and format.

**Fix.** One rule, which a later release gets by raising `kControlVersion`: the map is stored with its writer's control version.

| The stored version is | A server |
| --- | --- |
| Later | Halts, and writes nothing. `init` and `recover` refuse |
| Earlier, and its members renew, or most nodes that dial are of another release | Writes nothing, and says so in its log and `/readyz`. `init --replace` and `recover` refuse |
| Earlier, with no member or none that has renewed for 11 s, and at least half of the nodes that dial are new | Goes on as usual. Its first map also takes away the old members' right to renew |

The releases so far know no such rule. They find no shards in the new cell, take it for damaged, and write nothing, since the stamp is there.
Those before `9042ab2a` also rewrite a SQLite file before they read the map. So this release's first write drops their copies, and makes an index with the name of their table, at which they give up.

The control version went from 3 to 4, once for all of this round's changes of protocol.

**Options that were dropped.**

- Another seed for the map's checksum would have kept the cell's layout. But the old releases mend one flipped bit, and would have accepted the cell at some lengths.
- Waiting as a halt was simpler. But `rangewell up` answers a halt with a recovery, and every upgrade after a crash would have raised the alert.
- Waiting the 2 s of a takeover is too short for a step with no way back.
- Without the fence, a paused server of `af5ea743` would renew for ever, since it needs no map for that.

**Tests.** `OtherRelease` in the simulator, and `SqliteUpgrade`. The tester's script shows no harm, on etcd or on SQLite.

The real old programs were also run under a load of puts, removes and reads, on a busy machine. One of three meta servers was upgraded and left beside the old ones for 20 s, the rest followed, and one old server then started or woke.

| From | Ledger | The old server | `serving` after the start |
| --- | --- | --- | --- |
| `9042ab2a` | etcd | Stopped | 4.4 s |
| `9042ab2a` | SQLite | Paused | 15.7 s |
| `af5ea743` | etcd, and SQLite | Paused | 15.7 s |
| `af5ea743`, migrated by `9042ab2a` | SQLite | Stopped | 4.4 s |
| The same | etcd | Killed | 15.5 s |

Each of the six runs made about 16,000 calls. None was wrong, and none failed beside the old servers or after the old one's return.

**The first version went by the ledger alone, and a tester, a model, broke it twice.** A waiting server took the ledger under running old ones: after their `recover`, whose map has no members, and while the SQLite file was locked for 15 s.
And when the last server of `af5ea743` was paused for 15 s, it woke and polled seven old nodes, which served 21 objects that the new servers had removed. Silence in the ledger shows only that they do not write. The nodes now count too: see the unit tests `EarlierServers`. Those scripts show no harm.

**What remains.** From `af5ea743` or earlier, the first view names no old server. So one that is left running, against the manual, beyond a partition with over three quarters of its nodes, is not awaited. That was reasoned, and not run.

**Costs.** There is no rolling upgrade from `9042ab2a`, and no way back. An upgrade takes 11 s longer if an old meta server was killed and not stopped.
An old program's `recover` or `init --replace`, run by an operator, can still write over the map: nothing in etcd can refuse that.

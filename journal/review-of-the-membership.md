# A review of the membership, and of changed tests

A model that wrote none of this code read it just before [one view](membership.md) reached main, and looked again at `ebe89953`. It built and ran only the simulator's stories.
**Shown** means that a story failed or passed. Every other verdict is from reading.

## What it found

| Find | Evidence | At `ebe89953` |
| --- | --- | --- |
| **A removed object is read.** A server that leaves takes itself out of the map, so nobody waits for its confirmation to end. If it does not hear the answer, it grants leases for 1.75 s more, and the keeper waits only a lease. The model had no such leave | Shown: 22 of 40 seeds, and 9 of the 20 without drift | Fixed in `6c918bc6`, and all 40 pass. `ARemoveWaitsOutTheLeasesOfAServerThatHasLeftUnawares` fails on 5 of its 8 seeds without the fix |
| **`recover` sees two histories in one,** and proves no node, if one that slept through over 16 of the keeper's terms answers the roll. One rolling restart of 20 servers made 22 terms | Shown: 2 of 2 seeds | Fixed in `02e62702`, and 4 of 4 pass |
| That fix proved a leased node whose mark was that old, which only a fork explains | Read | Fixed in `0cc9834c`, with no test |
| Nothing tested an upgrade with kept memory. The stored samples have only disks, which the old rosters do not judge | Shown sound: 12 new runs pass, and 4 of 4 fail once their tombstone is taken away | `stories/ledger/upgrade.cc`. It imitates the old format, and runs no old program |
| The audit's `damaged_records` damages lists of nodes. A pool without disks now has none, so it must stop at its own `require` | Read | **Open** |
| `test_damaged_logs.py` no longer damages those lists, which drives and converted heads still use | Read | **Open** |

The first story passed at first. The other nodes showed the leaver a later mark within 0.3 s, and that doubt stopped its grants. It fails only if they are cut off from it too.
The second passed while servers restarted in the order of their addresses, which made only 5 terms.

It found no way to lose an acknowledged object, miss a live one, halt a sound pool, or crash a server by a message. That is the result of half an hour's reading, and no proof.

## Promises

The four promises are worded as before. These limits in [guarantees.md](../docs/guarantees.md) are weaker, and it says so:

- When over three quarters of the nodes fall silent with **any** meta server, changes wait in **every** shard. It used to take the shard's owner or standby.
- A node whose inventory keeps breaking at one server loses its lease for all shards.
- A read may wait over 15 ms for its second replica when over eight nodes fail together.
- Reads stop in a halt if a node shows a fork. That trades availability for right answers.

Promise 10 is stronger: a node whose address was taken stays out whole, where it dropped its memory.

## Tests that changed since `63604b1b`

No planted bug was dropped: there were 223, and one is renamed. Whether each is still caught was not run.

| Test | Verdict |
| --- | --- |
| `supplanted` in the simulator's checker | As strict. Only one helper of the clones' stories sets it, and it excuses only staying out. The story that it replaces switched the checks off |
| `AnOldCopyIsRefusedOnceTheLogHasComeRound` | As strict. A remove is added to move the checkpoint, and every assertion stays |
| `test_idle_connections_are_small_…` | As strict. The same bounds apply to the connections still open, and the limit on memory is unchanged |
| The admission's unit tests | As strict, with more cases. The one that went tested the rule on lag, which was rewritten. Nothing now tests alone that lag shortens a queue |
| `ExpiryStart` | As strict. Shown: with the old set-up two stories fail, because their put now succeeds. The new set-up restores the state that they are about |
| `LongCopiesFromTwoSlowDrives…` | As strict. Shown: its old form passes too |
| `StallLoads` in `slow_takeovers.cc` | As strict. It measures the stall itself, where it counted polls |
| `UntilAbsent`, `ALeaseCountsFromItsHeartbeat…`, `ATombstoneCountsOnlyOnce…`, `OneThatIsHeldUp…`, `ANewOwnerLogsEveryChange…`, `ANodeGetsNoCopyUntil…` | As strict. Their timing or fault changed to reach the same state, and their assertions did not |
| `ANodeThatIsForgottenBesideASleeper…` | As strict. It expects an exact count for each seed |
| Stories that read the view log in place of a head, and the damaged ledgers | As strict |
| `latecomers.cc`, `WipeInAnOutage`, `unproved.cc`, three known issues turned round, the damaged handshake, the model's `HasStuckView` | Stricter |
| `ListsOfNodesAreSweptOnceNoLogRefersToThem` | **Weaker.** No list in it is still needed. The upgrade's stories now have such lists |
| `test_damaged_logs.py` | **Weaker,** as above |
| `TlsSessions` | **Weaker by design.** A session now outlasts a server's reload, and resumes at any host that its certificate names |
| `ANodeThatIsBackOnlyAtOtherServersHoldsUpNoRemove…`, which is new | It went from one replica to two. Shown: with one, the remove does not end within its 2 s. Its name claims more than it tests |

## Tests that changed between `af5ea743` and `63604b1b`

| Test | Verdict |
| --- | --- |
| `test_two_pools.py`, `wipes_in_an_outage.cc` | As strict, and stricter |
| `etcd_test.cc`, `returning_nodes.cc` | They lost tests of vetted addresses, and of a ledger that the first release had served. The code for the first went too. That for the second was not looked for |
| `label_control_test.cc` | As strict, in the part that was read. Labels no longer have views |
| `empty_ledgers.cc`, `quotas.cc` | As strict for a pool that halts, but most now need `recover`, and some an order. Stories of held disks went with that design |
| `identity.cc` | **Weaker** twice. `ALedgerThatListsANodeTwice…` waits 11 minutes longer, as the ten minutes for a replaced run require. The clone beside servers without a ledger lost its wipe |
| `test_the_replica_log_leaves_no_object_evicted…` | **Weaker:** it passes on an empty log. `0206d580` adds a test that makes up for it |
| The audit's excuse for `--drop-unproved` | As narrow as the order: only the named node's drops, and only while the command runs. Its self-tests have the cases either side. It does not ask whether the order should have been needed |

## The four breaches of `kept` on separate machines

[Clock drift](where-the-time-goes.md) does explain them. The offsets below were worked out again from the fetched logs, by the puts that both nodes stored.

| Node that shed, and node that repaired | The repair was logged later by | Its clock was ahead by at least | Puts |
| --- | --- | --- | --- |
| 347, 428 | 2.2 ms | 36.9 ms | 2 |
| 478, 110 | 0.1 ms | 30.1 ms | 2 |
| 277, 138 | 2.4 ms | 25.0 ms | 6 |
| 395, 109 | 19.6 ms | 31.1 ms | 3 |

The samples are few, but offsets by way of third nodes agree. Those logs are not in the repository. `StoodBehind` still takes no notice of the skew.

## What it read

All of `meta/views` but some headers. In `meta/ownership`: the membership, its amendments, watches, gossip, founding, tenures, places, attachments and checkpoints.
In `meta/recovery`, all but the survey. In `node/control`: the lease, the shards, the owners' links and stocks. Also the roster, the nodes' streams, retirements, tombstones, the nodes' reports, most of the catalog, and the logs' reader and sweeper.

**Not read:** the standby and its feed, puts and puts in doubt, receipts, named drives, disk labels and their merging, a node's orders and inventory, and the model beyond its changes.
So warm takeovers, prepared puts, receipts and labels were checked only where they meet the views. Nor were most new tests read, nor the product's changes outside the membership, nor what happens if an old server is started after the migration.
No cluster test, audit, random seed, planted bug or sanitizer was run.

# A record of clients' calls, at 9042ab2a

The tester was a model. It had three cores, which were often saturated, and two runs usually shared them. So lateness was not judged.

## The find: one damaged cell of receipts lets a paused node bring cleared objects back

`damaged_receipts_undo_a_clear.py`

- **Promise:** guarantees.md, 10 and 19. failures.md: after damage of more than one bit the pool halts. metadata.md: a receipt "that is missing or damaged can cost an object, but brings none back".
- **What happens:** a clear of 1,400 objects returns. After a paused node wakes, 391 are read and listed again, and the pool is `serving`. 3 of 3 runs, one with `--prefix`.
  None came back with `--control` (1 run), or with `--last`, which damages the other cell (1 run). Two earlier runs did not reach the case, through a mistake in the script.
- **Trigger, not an ordinary one:** an absent node with over 1,024 objects in a shard, damage to its first cell of receipts, a takeover, and an overflow of that shard's log.
- **Cause (read, and borne out by `--last`):** src/meta/log/receipts.cc. `Issue` adds a namespace's and a folder's receipt once for each holder, so only the first cell has them. `Take` deletes a damaged cell and believes the others.
  `Tombstones::DropUpToBase` then trims the clear's tombstone, while the other cells still vouch for the versions that it ended.
- **Fix to try:** repeat in each cell the namespace and folder receipts of its keys. For cells that are already written, end all of a shard's receipts if one is missing.

## What held

19 recorded runs had 1,989,623 calls, 614 faults and 18.1 million cases. No byte was wrong, and no ended version was read. `selftest.py` caught 59 of 59 doctored records.

- **A paused node that came back with none of its objects** did not recur. `long_pause.py` had three nodes away for 12 minutes, in four pools (`one`, `rolling kept`, `killed disks`, `many rolling`), and all 3,000 answers were right each time.
  But a node that had been cut off gave misses for about its first second back: 492 objects in one pool, 26 in another and 502 in the control. Promise 6 allows that, and a check that is made at once would look like the lead.
- **A node that is away through an overflow** kept its objects and revived none, except in r08 (below). The logs were seen to be full in r03 (one shard), r06, r08, r12, r17 and r19, and in the find's control.
- **Misses in an overloaded pool** (r05, and `hog` or `flood` in r04, r13 and r15): the checker accounted for every miss. `rangewell-bench slice` itself was not run.
- **Relays:** about 4,400 reads from relays in each of r09 and r14, among removes and faults, and none was stale.

## Every run, and what the checker flagged

| Run | Seed, seconds and words | Flags |
| --- | --- | --- |
| r01 | `101 100 overflow kept overlap=0` | None. It had larger logs (32 MiB, 128 shards), which did not overflow |
| r02 | `102 100 overflow disks disk=400 kept overlap=1 +kill_meta +term_meta +term_meta +pause_meta +bounce` | A slow remove (known). The larger logs again |
| r03 | `103 120 overflow kept overlap=1 +kill_meta +term_meta +pause_meta +one_link +bounce +drain` | 10 late calls |
| r04 | `104 120 starving kept overlap=2` | 2 late calls. With `--strict` the same |
| r05 | `105 80 full large overload +hog +pause_node overlap=1` | 46 late calls. A hot object was evicted from a node whose others all seemed to be read or pinned. 74 reasons were *unknown* after overload had moved shards. A put was *unavailable* beside a remove |
| r06 | `106 150 overflow disks disk=400 kept overlap=1 drives +kill_meta +term_meta +move +reboot +bounce` | 3 clears were refused, since the churn outran the small logs. So was the churn's own, which left 5 nodes with replicas |
| r07 | `107 120 +walled +walled +thin +descriptors plain kept overlap=3` | None |
| r08 | `108 150 overflow overlap=2 odd links +all_metas +drain` | Two paused nodes dropped 463 replicas. One had gone together with every meta server. The receipts of the other were given up for room. Both are known issues |
| r09 | `109 100 relays sockets kept plain links overlap=2` | None |
| r10 | `110 840 light disks disk=400 memory=16 kept plain +move +reboot +crash_loop +left_out +all_metas overlap=2` | 3 late calls and a slow stop. 2 stats timed out while a paused server held SQLite's lock. 9 wrong pins, of known kinds and not traced |
| r11 | `111 90 fat kept metas +thin +narrow +kill_node +pause_node overlap=2` | 5 ended pins were back (known) |
| r12 | `112 130 overflow etcd kept nodes=8 sizes restarts +pause_meta +cut_meta +one_link +rolling overlap=2` | 12 late calls, 5 timeouts and a slow stop, all in the run's first half minute, beside r13's `hog` |
| r13 | `113 110 light nodes=36 memory=64 kept +walled +thin +descriptors +hog links +kill_meta +lease_pause overlap=3` | 3 late calls |
| r14 | `114 100 relays sockets kept metas odd hosts overlap=3` | A meta server took 6.8 s to stop while SQLite's file was locked |
| r15 | `115 100 secure disks disk=200 kept quota +walled +thin +descriptors +hog restarts overlap=2` | 2 late calls and a slow stop under `hog`. 4 pinned replicas on a disk (known) |
| r16 | `116 100 ballast kept memory=256 metas +pause_node +kill_node +term_node +walled overlap=2` | 15 calls failed during slow removes (known), and 1 put timed out among them |
| r17 | `117 120 overflow kept ledger +term_meta overlap=1` | 15 misses, listings and puts passed over two nodes whose replicas were unproved, as recovery.md says. The checker does not know that state |
| r18 | `118 1 overlap=0` | None |
| r19 | `119 140 overflow disks disk=400 memory=8 replicas=1 nodes=6 +kill_node +crash_loop +move +left_out +kill_meta +rolling +drain overlap=2` | 3 clears were refused, as in r06 |

## Leads

- **Receipts that are given up for room are never issued again,** though the index still has that node's keys (`Away::passed` in src/meta/index/absent_holders.cc). In r08 a partition of 14 s left one server with the ledger and few nodes.
  Its receipts for the others seem to have pushed out those of a paused node, which later dropped 200 replicas. With etcd's default quota that takes a pool of over 8 million replicas, however few the paused node has. Seen once.
- **In a pool with disks, changes that outrun a shard's log get other tenants' clears refused,** with a message about nodes that are away, though none is (r06, r19). By the constants, with 4,096 shards and the default quota that takes about 400 changes a second in one shard. Not run at that size.
- **Meta servers took 6.8 to 9 s to stop,** three times, where 5 s is promised. The cores were saturated, and the disk was shared. Not tried on an idle machine.
- **No simulated run has a lapsed node,** after which every new run is marked `may_have_lapsed`. Only the last minutes of r10 can have been in that state, and no node stayed out.
- `ListBehind` passes over all replicas in one heartbeat, also at an ordinary start from disks while receipts exist. By a guess at its cost, it takes some millions on a node to matter. Not run.

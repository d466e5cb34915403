# The fixes to absences, receipts and views

The tester was a model, with three cores of a busy machine. It read 744ea211 to 2ea079fb, and b8c042a1 to 04bf01a8.
*A* below is a build of just those changes, *B* is 75c6baff, and *old* is 9042ab2a.

Run a script from the project's root, as root, with `nft` and `etcd`: `.venv/bin/python -B journal/testers/absence-fixes/NAME.py`.
It exits 1 for harm, 0 for none and 2 if it did not reach its case, and has `--control`. Each takes about two minutes. `crowded_load.py` only records, for `../record/check.py`.

## Finds

| | What happens | Promise | Old release |
| --- | --- | --- | --- |
| 1 | **One node on a bad link stalls every put and miss for ten minutes.** It has disks, died with the meta servers, and came back on a link that loses large packets. 170 of 585 puts of new keys then ended in 0.5 s | failures.md: changes resume 11 s after its third break, and misses after a minute | Does not have it |
| 2 | **A lapsed node with receipts stays out whole,** if some of its keys were removed in its first 2 s away, and their log has turned over. All that only it had misses until an operator decides | guarantees.md, 10, which excepts only a node with no receipts. metadata.md admits it | Every lapsed node stays out (read) |
| 3 | **A remove says *false* of what only a lapsed node has,** though that would have come back with it. The remove does take effect | guarantees.md, 7 | Such objects needed an operator (read) |

The causes were read, and not confirmed by a patch.

1. `node_on_a_bad_link_stalls_all_puts.py`. Since 2ea079fb, `Catalog::SilentAt` awaits an unknown earlier run whenever its successor is up and has not reported. Each new stream begins that again. To try: not once that successor is stuck.
2. `lapsed_node_returns.py --overflow --early`. `Catalog::IssueReceipt` skips an entry that is being removed, so its tombstone is trimmed, and one unproved replica calls `StayOut`. To try: issue a receipt that only keeps the tombstone.
3. `lapsed_node_returns.py --answers`. `AbsentHolders::IsAway` needs the run to be on the roster.

## Two costs

Neither breaks a promise as the documents now stand, and the old release has neither.

- **After a power cut, changes wait if a meta server comes back at another address,** though every process runs (`power_cut_with_a_moved_meta_server.py`). `forget` ends the wait.
  By reading, a pod of the chart that is rescheduled meanwhile is this case, since it advertises its host's address.
- **One tenant's removes of one absent key make others' removes *busy*,** in a sound pool without disks (`one_tenants_removes_get_others_refused.py`). With 4,096 shards that took about 390 a second.

## What held

No removed, replaced, cleared or expired version was read, in any run. A lapsed node kept its other objects through cold takeovers, rolling restarts, overflows and its own restarts.
Receipts of 600 crashes, in 134,446 cells, did not slow a restart of the meta servers.

## Every run

| Script | Build and flags | Result |
| --- | --- | --- |
| `node_on_a_bad_link_stalls_all_puts` | A, B, A `--long` | Harm: 10 of 32, 10 of 34 and 170 of 585 puts in time |
| | Old; A `--control`; B `--sound-link` | None: every put and miss in time |
| | A and old, a first form with timeouts of 2 s | Nearly all puts succeeded, but in A they were slow |
| `lapsed_node_returns` | A and B `--overflow --early` | Harm: 33 of 33 and 32 of 32 objects out |
| | B `--answers` | Harm: 8 removes. Four runs of A without disks printed the same |
| | A `--overflow`; `--overflow --early --control`; `--overflow --cold --disks`; `--slow --cold --disks`; `--rolling --bounce` | None |
| | B `--overflow --early`, with `--keep` and with `--drop` | None |
| | A `--rolling --bounce`, at first | 40 objects lost, since the script had killed the custodian. Mended |
| `power_cut_with_a_moved_meta_server` | A, B, B `--term` | No put in 60 s |
| | Old; B `--control` | Puts resumed in 17 and 16 s |
| `one_tenants_removes_get_others_refused` | A, B | 7 and 5 of the other tenant's 15 calls were *busy* |
| | Old; A `--control` | None |
| `crashes_leave_receipts_for_good` | A | None: 6 s. Its control was not run |

The recorded loads had 1,160,689 answers.

| Load | What the checker flagged |
| --- | --- |
| A `load.py 201 120 overflow kept overlap=2 hosts restarts +all_metas +pause_meta` | A paused node dropped 43 replicas after receipts were given up for room, and a slow remove failed a read. Both are known. 2 late calls |
| A `load.py 202 150 disks disk=200 memory=16 overlap=3 hosts drives +all_metas +rolling +kill_meta +term_meta +crash_loop +power` | Pins that were lost with all their holders (known) |
| A `load.py 203 130 ballast kept memory=256 metas +pause_meta +stutter +kill_node +pause_node +rolling overlap=2` | 2 reads during a slow remove (known) |
| B `load.py 204 130 etcd kept plain links +rolling +quorum +two_metas overlap=3` | Nothing |
| A `crowded_load.py 301 170 kept overlap=3 +clone +clone +clone +kill_meta +term_meta +pause_meta +bounce +pause_node` | No ended version. Holders, repairs and 7 ended pins, which were not traced: the checker takes a returned original for dead. The one drop was of a replaced version |
| B `crowded_load.py 302 130 etcd disks disk=200 memory=16 kept overlap=3 +clone +clone links +kill_meta +rolling +bounce` | No ended version. Holders, pins, sheds, evictions and disks' contents, probably for the same reason, and not traced |
| B `crowded_load.py 303 110 kept overlap=3 +stuck_custodian +crash_loop +kill_node +kill_meta +term_meta +rolling +forget +pause_node` | 2 misses. The one that was traced came 11 s after its holder had left its memory with a paused custodian, which promise 6 allows |

## Leads

- The checker does not know clones, so loss was not judged in the two loads with `+clone`.
- After a takeover, a dead run's cells name its drives again. If that node is then away, those receipts count as awaited, and may push out those of a paused node without disks.
- Dead runs' receipts keep a shard at its 1,024 cells. Its head then lists them all, and every remove writes that head. The cost to etcd was not measured, nor that of `EndNeedless` with 4,096 shards.
- Every remove now waits for the ledger, so a slow etcd should make the known "unavailable during a slow remove" common in pools without disks.
- Passes pause while the standby is behind. Puts that keep it behind could delay receipts past their 7 s, and clears. Three cores could not make that load.
- Not run: an upgrade with receipts of the old release, a damaged cell of receipts, a held drive, and over 1,024 absent runs.

# Faulty drives beside pins, prefetches, resizes and drains: finds at 9042ab2a

The tester was a model. There are seven finds, worst first. Five lose objects, and none gives wrong bytes or revives a removed object.
Every cause was read in the code, and none was confirmed by a patch. Every find's `--control` showed no harm.

Run a script as root, from the project's root: `.venv/bin/python journal/testers/drives/NAME.py [--control] [--logs]`.
It exits 1 for harm, 0 for none, and 2 if it did not reach its case. The servers are the unchanged program, in namespaces of the script's own.
A drive is a small FUSE file system (`faulty_drive.py`) whose transfers fail, hang or are slow on order.

## 1. A node that is paused or cut off during a shrink drops its last copies, beside an empty node
`shrink_of_a_paused_node_drops_its_objects.py`, 5 of 5 runs. `shrink_of_a_cut_off_node_drops_its_objects.py`, 3 of 3.
- **Promise:** 23, a replica is given up only if no other node can take it. 10, a paused or cut-off node keeps its objects.
- **What happens:** after a pause of 16 to 20 s, the resize exits 0, having dropped 13 of 18 objects "that had nowhere to go". After a cut of 25 s it is 208 of 400. No drive is needed.
- **Cause:** once the node has been silent for a lease, `Shard::CallAbout` answers MOVE and SHED with MISS. `ResizeOperation::Move` takes that for an object that is gone anyway, and goes on to the pass that evicts. The node evicts without a lease.
  It does not show if a key in flight has already been copied, since that key's MOVE waits for the node. That hides it when only the meta servers are cut off, and probably often with small objects.
- **Fix:** answer "later" whenever the leaver is not attached. Evict only a replica of which its owner has said BUSY, under a running lease.

## 2. A shrink sheds sound replicas for copies on a drive that is known to be rotten or failing
`shrink_sheds_for_a_rotten_drive.py [--failing]`, 4 of 4 runs.
- **Promise:** a rotten disk's objects are repaired if they have other replicas (disks.md).
- **What happens:** 276 objects with `replicas=2` are in A's memory and only on B's drive, which B has just logged as damaged. A shrink of A reports none dropped, and 162 to 164 are lost. A's own drive is empty. With puts in place of the shrink, none is lost.
- **Cause:** only `SpareOffers::WillKeep` asks whether the drive `IsSound`. A resize asks by `RollCall`, which `AnswerGetManifest` answers from the record in memory.
- **Fix:** give the roll call the same tests. Prefer the node's own drive to shedding for a replica that is only on another's.

## 3. One failed write makes a shrink drop objects, beside a drive that is sound again
`shrink_drops_objects_after_a_drives_hiccup.py [--own]`, 4 of 4 runs.
- **Promise:** 23, and the shrink's third step and its wait for a silent target (draining.md).
- **What happens:** one label fails. A shrink 2 s later drops 84 of 400 objects if the drive is the other node's, and 208 if it is its own. The drive is empty. A drain (`--drain`) waits, and loses none.
- **Cause:** the drive rests for 10 s, and offers no room. The drain allows for `kDriveRestsFor`. `Moves::CopyAway` and `Resizer::EvictToShrink` do not.
- **Fix:** count a resting drive's room as room to come, for a bounded time.

## 4. A clean restart loses objects that a silent drive holds
`restart_loses_objects_of_a_held_drive.py`, 3 of 3 runs. `mixed.py` met it first.
- **Promise:** a stalled drive costs "time, but no object" (disks.md), and a node has its objects after SIGTERM (upgrading.md).
- **What happens:** a drive fails under puts and is held, and its node is restarted with a custodian. 39 of about 500 objects never return: those saved since the last label that had left memory. With a restart before the hold (`--early`), all do.
- **Cause:** `DiskLog::LabelToKeep` gives no label for a drive that is away, and `DiskLabels::Held` ends with the process.
- **Fix:** leave the held label and listings with the custodian.

## 5. Pins are lost, and their objects evicted, when a full drive comes back late
`pins_are_lost_when_a_full_drive_returns.py`, 2 of 2 runs.
- **Promise:** a holder that comes back from a disk is given the pin, if its budget allows (keeping.md). The key's owner never changes.
- **What happens:** a node crashes, and puts fill its memory in the 10 s for which its drive fails to open. All 56 pinned objects return, 43 without their pin, and later puts evict those.
- **Cause:** `Pinning::PinFor` ends the pin when `Disk::Fetch` finds no room, and `PinMender::Mend` takes BUSY for final.
- **Fix:** a pin that has been granted stays on a replica on a drive, protects that copy, and is fetched as room comes.

## 6. A node whose drive is full, hung or dead cannot be shrunk
`shrink_never_ends_beside_a_bad_drive.py [--fault=full|hung|dead] [--prefetch]`, 6 of 6 runs, and 1 of 1 with `--prefetch`.
- **Promise:** a shrink drops what has nowhere to go, and a full disk costs only what cannot be saved.
- **What happens:** the resize frees nothing until its timeout, here 40 s and by default an hour. Prefetches time out, and never say *busy*.
- **Cause:** `DiskTier::MoreWillBeSaved` is true while any replica waits for a drive, whether or not one works.
- **Fix:** count only what a working drive will take.

## 7. An abandoned prefetch from a slow drive holds up pins from a sound one
`slow_drive_holds_up_pins_from_a_sound_one.py`, 2 of 2 runs.
- **Promise:** a slow disk costs only the reads that it cannot keep up with. keeping.md does say that a node fetches one object at a time.
- **What happens:** 10 s after a prefetch of 32 keys has timed out, pins from the node's other drive time out after 30 s. Reads of those objects succeed.
- **Cause:** `Disk::FetchNext` has one queue for all drives, and keeps fetches whose caller has gone.
- **Fix:** a queue for each drive, and drop a prefetch that nobody asks about.

## What held, and the other runs

| Script | Runs |
| --- | --- |
| `resize_of_an_unproved_node.py` | No unproved replica was lost. A node that stays out is refused, though as "down" (1 run). With only its drive unproved, a shrink leaves that whole (1). A draft did not reach the case (1) |
| `removed_objects_stay_away_from_a_stale_drive.py` | Nothing was revived in 6 forms: full, hung and dead drives, after a drain, a resize or `forget absent`, and each way of stopping. One more run did not reach the case, since the process outlasted 60 s while its writes hung |
| `pins_return_with_a_late_drive.py` | Pins came back with a drive that was 15, 40 and 70 s late, while memory had room (3) |
| `shrink_of_a_paused_node_drops_its_objects.py --restart` | No loss after kept restarts of 8, 13 and 17 s (3) |
| Drafts of the cut | No loss when only the meta servers were cut off, for 25 to 45 s (5). Find 1 says why |
| A draft of find 2 | Did not reach the case, since spares are shed and not saved (1) |

`mixed.py` has the random load and the checker. It runs 4 nodes, 6 drives and 2 meta servers, with and without io_uring.
In about 260,000 calls it saw no wrong byte, revived version, call a second late, or crash.

| Flags | Outcome |
| --- | --- |
| `--seed=1 --seconds=120` | 3 objects lost: find 4 |
| `--seed=2 --replicas=1 --seconds=120` | 3 reported lost, which had been evicted. The checker mixed two versions of a key, and has been corrected |
| `--seed=3 --kills --rot --seconds=130` | No harm |
| `--seed=4 --tight --kills --seconds=130` | No harm |
| `--seed=5 --seconds=150` | No harm |
| `--seed=6 --replicas=1 --kills --seconds=150` | One pin lost. A meta server and the only holder were killed 3 s apart, so it is probably the known issue |
| `--seed=7 --control --seconds=60` | No harm |
| Seeds 1 to 3, at first | Void: the harness's restarted servers died with the thread that had started them |

The checker excuses any object that a replica log calls evicted, unless it is pinned. So it cannot see finds 1 and 3.

## Leads not followed
All are from reading.
- A node that becomes unproved in the middle of a resize should be emptied as in find 1.
- A drain's last step uses find 2's roll call. If a surplus copy on a bad drive makes up the count, no bytes are checked.
- A kept label is lost if the next run starts without that drive, which would cost objects as in find 4.
- A drain may never end on a node that has another pool's drive, which counts as one held replica.
- When a held drive returns, `KeepToAllowance` may evict for records that a drain or repairs have taken meanwhile.
- One read that never ends, on a drive that answers others, stops all of the node's fetches.
- Drives that fail some writes at random may use up their log with repeated saves while the node is idle.
- Not tried: quotas, etcd, secrets, real block devices, and nodes of over 512 MiB.

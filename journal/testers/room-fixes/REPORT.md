# A test of the fixes for room, pins and ids

A model tested e0f4bf3f, 0051a6fb, 998eb794, c1bbb93d, 9cb180c5 and 785d9d0a at af3782ca (*new*), beside 9042ab2a (*old*), on two cores.
Run a script from the project's root, as root: `.venv/bin/python -B journal/testers/room-fixes/NAME.py [--control]`. It exits 1 for harm, 0 for none, and 2 if it did not reach its case.
The causes were read, and none was confirmed with a patch.

## Finds

| Script | What happens | Promise | Old |
| --- | --- | --- | --- |
| `put_ends_pins_beside_small_objects` | A put of 20 MiB ends and evicts 4 of others' 48 pins, with 3/8 of the node pinned | G20 | Keeps them, and the put is *busy* |
| `shrink_drops_large_objects_for_records` | A shrink to 256 MiB leaves 38 MiB beside large attributes, and 170 MiB beside small objects | R1 | 255 and 244 MiB, and later puts evict the records |
| `shrink_of_small_objects_drops_all` | A shrink to a quarter drops all 80,000 objects, though half would fit | R1 | The same |
| `prefetch_of_a_large_object` | A prefetch among small objects is *busy*, though the drive has room | P5 | The same, less often |
| `held_replica_never_returns` | A full drive that stalls loses 1 to 14 of its oldest held replicas, and logs nothing | D8 | The same |

The first three scripts give their causes. The others:

- **The prefetch.** `SaveAhead` stops after 1,024 steps. `CouldDemoteFor` counts only what is outgoing by then, so the fetch has "no room".
- **The held replicas,** probably. A save that was under way reuses segments once the drive answers, and `AddCopy` skips what `StillHas` denies. A sound drive would have evicted them for that save too.

## Every run

| Script and arguments | New | Old |
| --- | --- | --- |
| `put_ends_pins_beside_small_objects`; `--put=40`; `--put=40 --control` | 44, 32 and 48 pins are left | 48, in the first |
| `shrink_drops_large_objects_for_records`; `--secure`; `--attributes`; both; `--control` | 170, 168, 38, 38 and 254 MiB | 244 and 255, in the second and third |
| `shrink_of_small_objects_drops_all --large`; `--pin`; `--control` | 0, 0 and 40,168 small ones. The pins held | 0, with no argument |
| `lone_shrink --first=128 --size=10 --key=900`, to 32, 64 and 96 MiB | 0, 65,536 and all. At 64, two puts then evicted 17,312 | 0, 0 and all |
| `lone_shrink`, the same load on a node of 32 MiB; 161,316 objects of 100 bytes, to half | 40,282 fit; no harm | |
| `lone_shrink --data=118`; `--secure --namespaces=12 --data=110 --pins=20` | No harm | No harm |
| `lone_shrink --first=1024 --to=64 --secure --namespaces=30 --data=50 --pins=2` | *Busy* and unchanged, as documented. The script calls that harm | Evicts 420 of 480, and times out |
| `lone_shrink`, twice with `--disk`, twice with `--secure --view --pins=5` | No harm. Once the script counted pins of evicted keys, which is mended | |
| `prefetch_of_a_large_object`, twice; `--control`; `--large=32 --small=4` | 4 of 4 *busy*; none; none | 1 of 2, in one run; none; 1 of 2 |
| The same with `--pin`, on one and two drives | No harm | *Busy* |
| `held_replica_never_returns`; `--control` | 14 of 176 and 1 of 176; 0 of 418 | 6 of 172 and 3 of 198 |
| Its earlier forms, with fewer reads or with errors in place of a stall | 3 runs did not reach the case | Nor did 2 |
| `pin_from_a_drive`, with 1 to 4 drives, 8 KiB to 7 MB, 1 to 7 namespaces | No harm in 11. Four more had nothing on a drive | |
| `restart_after_a_shrink`, at the new and the old size, with and without a secret | No harm in 4 | |
| `shrink_beside_a_spent_drive` | No harm | No harm |
| `pins_outlast_a_stale_standby`; `--refused` | No harm in either | No harm in the first |
| `connect_without_an_id` | 310 connects, and no failure | |
| `full_pool`, seeds 1, 2, 5 and 6, with 95,000 calls | No harm | |
| `full_pool --disks --secure --tiny --seed=3 --namespaces=8` | Three resizes timed out while still moving, on overloaded cores. Not repeated | |
| `full_pool --control --secure --namespaces=10` | No put was refused | The same |
| `../record/load.py OUT 41 60 full disks kept pinned light secure plain sizes` | No violation in 78,264 answers | |
| `../drives/mixed.py --seconds=50`: seed 71 with `--tight --kills`, three times; 72 with `--rot --replicas=1` | 2, 0 and 1 held replicas lost, which led to the last find; no harm | |

No run had a crash, a deadlock, wrong bytes or a late call.

## Leads

- A shrink can leave seven eighths of a node lent to records, though loans are meant to stop at half.
- At 9042ab2a the put of the first find stayed *busy* for 8 s with every small object evicted. So loans may be repaid late, and only sparing the pins may bring that back.
- A view keeps its slab long, so a shrink to that slab's size ends with one slab. A second namespace may then cost everything.
- A pin that a leaving holder hands over is asked for once. If its fetch has to wait for saves, nothing may ask again.
- A shrink among empty objects may evict one at each step.
- Without an id, a client believes the map's list of departed servers over an address's own answer. An address that another pool has taken was not tried.
- c1bbb93d and 9cb180c5 were read, and met only the mixed loads. Nothing ran with etcd, or on a node of over 1 GiB.

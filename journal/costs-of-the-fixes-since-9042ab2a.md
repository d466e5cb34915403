# What the fixes since 9042ab2a cost

`9042ab2a` and `4c33005a` took turns, three times each, on 32 quiet AMD EPYC cores. The host held the processors back for 38, 3 and 12 s in the old build's runs, and for 3, 8 and 9 s in the new one's.
Later commits were not timed. Each cell has the three runs, in ms.

## The main job

`rangewell-bench kestrel --seconds 15`, with a new seed for each run. That is shorter than a run that counts for a target. No read failed, or was wrong or late, and no put failed.

| | `9042ab2a` | `4c33005a` |
| --- | --- | --- |
| A read's median | 4.59, 4.03, 4.28 | 4.10, 4.06, 4.11 |
| Its p99 | 21.9, 19.4, 20.7 | 20.0, 19.7, 20.2 |
| A put's median | 33.3, 29.2, 31.0 | 29.9, 30.2, 30.3 |
| Its p99 | 130, 121, 127 | 123, 122, 122 |

## Lone calls

From Python, one at a time, on `rangewell up --ledger etcd --memory 64MiB`. These are medians.

| | `9042ab2a` | `4c33005a` |
| --- | --- | --- |
| 1,000 puts of 4 KiB | 1.11, 1.07, 1.10 | 1.13, 1.00, 0.98 |
| 500 puts of 3 MiB, which evict | 2.82, 2.69, 2.99 | 2.67, 2.78, 2.49 |
| 3,000 puts of 4 KiB into the full pool | 1.10, 1.01, 1.09 | 1.02, 0.94, 1.00 |
| 200 pins | 0.34, 0.34, 0.38 | **0.57, 0.48, 0.48** |
| 500 removes | 0.70, 0.67, 0.68 | **3.59, 3.52, 3.08** |
| The removes' p99 | 1.12, 1.32, 1.46 | **6.64, 6.52, 4.93** |

A remove takes five times as long, since each now [logs a tombstone](bugs/remove-after-keep-was-undone.md). A pin takes 1.4 times as long, since it is [mirrored](bugs/pins-had-two-owners.md) before it is answered.
Both causes are by reading: the fixes were timed together. [The one way to make room](making-room.md) shows no cost here.

# Chaos on real processes, and what it found

`rangewell-bench chaos` loads a pool under faults and records every call; `bench/check/` holds the record against the
promises. [docs/benchmarks.md](../docs/benchmarks.md#the-checker) describes both.

## Making a miss mean something

A full cache may miss anything, so a run that always evicts cannot show that anything survives: in a merged `kestrel`
record the promise `kept` had 0 cases. Chaos therefore runs in rounds, of which only every fourth evicts, and each
clears away what it wrote. Eviction excuses a miss only if nodes reported evictions during the object's life, and never
if the object is read again later.

## Thirty minutes: failed, with one real bug

`rangewell-bench chaos --seconds 1800` at 9be072d, with relays, on a machine shared with builds. 1,241,890 calls. Nodes
were killed, paused or cut off 106 times, meta servers 68 times and etcd members 40 times; 7 times a member came back
with an old data directory and was then replaced. 9,044 surviving objects were read back.

| Promise | Cases | Broken |
| --- | --- | --- |
| `right_bytes` | 647,269 | **2** |
| `not_retired` | 787,054 | 0 |
| `kept` | 740,438 | 0 |
| `replicated` | 21,130 | 0 |
| `recovers` | 60,423 | 0 |
| `on_time` | 1,241,890 | 0 |

No server ended by itself. 12% of reads failed cleanly, most as *unavailable*: the workload keeps removing the keys it
reads, and a remove whose holder is silent blocks its key for a lease.

Both violations were reads of one put. It began just as etcd lost its quorum, so its writer could not learn whether the
commit had landed. It had. When the quorum returned, two clients read the object, a third removed it and a fourth
stored another, all within 40 ms. The writer's next attempt was told "exists", and returned *false*, which promises
that nothing changed. The simulator had allowed this: it only asked that such a put leave no record *behind*.

A put with an attempt in doubt that finds another's version now returns *unavailable*. The story
`APutIsReadAndReplacedBeforeItsWriterHearsOfIt` failed on all 8 seeds before the change and passes after it.

That left a sibling, which no run had shown: if the writer found the key *empty*, it stored its bytes again under a new
version, so they could be read before a remove and after it. We first thought that telling "never landed" from "landed
and was removed" would need the owner to remember removed versions. But the holders know: a replica that is still sealed has never been
read. So the writer now withdraws its replicas, goes on only if all were still sealed, and otherwise returns *unavailable*.
`APutIsReadAndRemovedBeforeItsWriterHearsOfIt` failed on all 8 seeds before that, and passes.

The same run, with the same seed and limits, **passed** on the first of these fixes (10da7ad): 1,241,890 calls, nothing wrong, nothing late, and
no promise broken.

## Other runs

- 30 minutes with `--tokens --tls`, at 82b7427, **passed**: 1,241,890 calls, 9,021 survivors read back, nothing late. It passed again at 9a8fac4, on a machine of 8 cores, at 4aa706f, and at bd2c06d.
- Earlier, 30 minutes with `--tokens --tls`, at d890b6c, **did not pass**: 41 of 1,241,890 calls were late, and no other promise was broken. The late
  reads all fell in four seconds of the first minute, when an overload experiment took the same machine's load average to 120. It was not run again.
- 9 minutes (`--seed 2`, before relays), confined to four cores: 6,478 calls were late, by up to 4.8 s, and no other
  promise was broken. All but 7 fell in the 30 s in which a full `fleet` saturated the same machine, and within a second
  of each one the generator was itself over 20 ms behind. The limit of 50 ms was left as it is.
- 4.5 minutes (`--seed 3`, with relays): nothing broken in 189,641 calls.
- The round in `make test` allows 5 s past a deadline, since a test may not depend on the machine's speed.

## Can it fail?

Five of the bugs in `tests/planted/bugs.py` were built into the real programs, and each got 3 minutes of chaos.

| Planted bug | Result |
| --- | --- |
| A remove that doesn't wait for a silent holder | Caught: `not_retired`, 5 times |
| An acknowledgement before the replicas are published | Caught: `kept`, 32 times |
| An owner that says "miss" while not confirmed | Missed |
| A repair forgotten when its stream closes | Missed |
| A remove that doesn't wait for relays | Missed |

So a few minutes of chaos find the broad bugs, and the narrow races are left to the simulator.

## After the fixes to repairs

Each run had a virtual machine of 8 cores to itself. None gave a wrong answer, lost an object or made a needless repair. **Three of the six failed all the same, on late calls,** and none was run again.

| Commit | Seed | Minutes | Reads | Late calls |
| --- | --- | --- | --- | --- |
| `7e194f5` | 1 | 45 | 1,552,818 | **1**, unexplained |
| `0ff9668` | 3 | 45 | 1,552,166 | **1**, unexplained |
| `0ff9668` | 4 | 30 | 1,035,321 | 0 |
| `6311cd3` | 12 | 15 | 515,970 | 0 |
| `6311cd3` | 13 | 15 | 517,051 | 0 |
| `6311cd3` | 14 | 15 | 516,351 | **2**, while the machine stalled for 59 ms |

The two unexplained calls took 61 and 66 ms in all. A seventh run, with seed 2 at `7e194f5`, was stopped unread to free its machine.

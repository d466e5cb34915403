# The final checks

A model that wrote none of the product tested `97b29f29`, then the changes as they landed, and then the final code, `5df2003c`. It changed no test of the project.
Other work kept the machine's load average between 35 and 260 throughout.

**On the final code no byte was wrong, no ended version was read, and no loss is unexplained. The audit still fails 3 of its 177 scenarios.**

| Run on `5df2003c` | Outcome |
| --- | --- |
| [The audit](../tests/audit/results/5df2003.md), 2,524,036 calls | 174 scenarios pass. Two fail as they did before, and one is half a second slow |
| 12 records of clients' calls, 2,536,639 lines under about 560 faults and operators' steps | Five raise no flag. [Seven do](#what-the-records-flagged) |
| Data that `af5ea743` and `217af9ec` stored, after SIGTERM and after a crash | All four open whole, with their removes and their quota |
| 89 of the earlier testers' scripts | 79 show no harm, [7 show harm, and 3 do not reach their case](#the-earlier-testers-scripts) |

## What was found

| Find | Now |
| --- | --- |
| A resize that a view held up evicted whatever was put meanwhile. It cost 79 to 97 objects in 10 s, in a pool that was 11% full | [Fixed](resizing.md). The same script loses none |
| A resize took nodes that were paused for 6 s for a full pool, evicted 294 last copies, and succeeded | Fixed likewise. A shrink in a full pool under puts takes as long as before: 2.6 to 16.6 s, against 2.6 to 16.0 |
| An ended pin comes back with a holder that was away, if the others have evicted the object meanwhile | Open. It costs only memory |
| A recovery is slow beside a node whose large packets are lost | Open. See below |
| A pin returned, and a second later one of the object's two replicas was still only on a disk | Seen once, and not traced. That node had just refused another pin for lack of room. The other replica was pinned |

The first came from a record. The audit's `resizes` has neither views nor puts during a resize, and passed.

### A recovery that is half a second late

`ledger_forgets_no_inventory` allows 26 s from the loss of writes to the next put, of which the scenario itself waits 3. It passed on `97b29f29`, and then failed twice, so the new pacing of inventories was suspected.
That guess was wrong. The scenario was run 16 more times to compare the commits, and the failures stand.

| Code | Seconds, in every run | Failed |
| --- | --- | --- |
| `97b29f29` | 24.2, 24.3, 24.3, 25.2, 25.2, 25.4, 26.2, 26.3, 26.4 | 3 of 9 |
| `ca5fd965` and `5df2003c` | 24.3, 24.3, 24.4, 24.4, 24.4, 25.2, 25.4, 26.3, 26.5, 26.5 | 3 of 10 |

`recover` takes 21 to 23 s there, where the manual gives about 15. The times fall in steps of a second, which suggests a timer and not a lack of processors. Which one was not traced.

## The records

Each server has a network namespace of its own. Four client processes of 19 threads each put, read, view, stat, list, remove, clear, pin, prefetch and explain, and write down every call. Any eight bytes of an object name their put.
Two or three faults run at once: kills, stops, pauses, reboots, cuts, resets and lossy links of nodes, meta servers, etcd and clients, and drains, resizes, rolling restarts, and wipes and restores of the ledger.
The pools had 5, 6 or 40 nodes, and among them etcd and SQLite, disks, custodians, TLS, quotas and meta servers with two threads.

The checker is an earlier tester's, and is not in the project. Promises 19 to 23 and the halt were added to it. It caught all 27 ways in which a passing record was doctored, nine of them new.

| Promise, of the brief and [the guarantees](../docs/guarantees.md) | Cases judged |
| --- | --- |
| 1: an acknowledged put had all its replicas | 177,792 |
| 2 and 3: the first put wins, and a refused one stores nothing | 1,706,228 |
| 4: exactly the bytes of one put | 1,001,103 |
| 5 and 7: no ended version is read, and a remove's answer is right | 736,190 |
| 6: a miss needs its cause | 596,223 |
| 8: a call ends within 50 ms of its deadline, unless its client was stalled | 1,685,923 |
| 10: no replica is dropped without a cause | 220,001 |
| 11: repairs are made, and evict nothing | 178,472 |
| 12: memory is freed | 96 |
| 13 and 14: what may be shed, and the holders that `stat` names | 111,844 |
| 17: listings | 3,146,616 |
| 18: expiry | 54,131 |
| 19: clears, of a namespace or a prefix | 375,719 |
| 20: pins. As a control, 2,043 times a replica went once its pin was over | 57,818 |
| 21: reasons and tiers | 456,698 |
| 22: a prefetch evicts nothing, in one sweep after each run | 12 |
| 23: resizes | 2,892 |
| A halted pool acknowledges no change | 79 |

The records do not judge promises 9, 15 and 16, forks, damage, rights or the times in [the table of failures](../docs/failures.md). The audit has those. Neither has engines or GPUs.
The checker believes the nodes' logs about evictions.

### What the records flagged

| Runs | Flag | Traced to |
| --- | --- | --- |
| 1 | 786 replicas were dropped | The harness's own `recover --drop-unproved`, after the ledger and a node's memory were lost together |
| 1 | 473 misses, 176 true puts and 3,440 gaps in listings, though one node had the objects | That node was stopped during a wipe, and so stayed out as unproved, as the manual says |
| That run and another | 4 drops of a last replica | A put that timed out had taken effect, and replaced the version of a holder that was away. The checker could not name that put |
| 2 | An ended pin was still shown | Once half a second after its holder's return, which is allowed. Once after a holder's pause and a meta server's restart, which fits the known issue |
| 1 | A pinned object had a replica on a disk | The last find above |
| 1 | 7 calls failed with no fault, just after 100,000 puts | Probably the lack of processors: the whole pool had two cores, which compilers also used |

22 earlier records, with 4,523,821 lines, gave the first and third finds. In four of them 36 calls failed with no fault near, at load averages of 85 to 210. In one, two calls were about 54 ms late.
One had objects dropped by an order, and puts that were rightly *invalid* for exceeding a quota. In one, the checker lost track of a swapped drive.

Two of the new checks were wrong at first. One mistook a resize's moves for drops. The other called a pool halted from the moment that etcd was back empty, and flagged two puts that began within 1.5 s of etcd's death.
The manual has changes fail from 4 s on, and the check now begins then.

## The earlier testers' scripts

Copies ran, with only their set-up changed:

- Every server is given its pool's id, `init` comes first, and `--shards` goes only to `init`.
- Nodes are given `--domain`, since one kernel is now one domain. Seven scripts did not reach their case until then.
- Six scripts that lose the ledger run `recover`. Two needed `--keep-unproved`, since their node had no lease and no roll call was complete.

The script on going back a release is retired. On `97b29f29` the 89 ran too, with the same verdicts, though the long pause was first cut off by too short a time limit.
Just after the store and the command line were split, 51 ran again, and showed nothing new.

| Script's case | Verdict |
| --- | --- |
| A client is given two pools and no id | Harm. [Known](bugs/client-joined-the-wrong-pool.md) |
| A new object among others that are all being read | Harm. [Known](bugs/new-objects-evicted-first.md#still-open) |
| A remark and a revocation are written at once | Harm. [Known](bugs/remark-revoked-a-token.md#no-more-guessing) |
| A repair takes the spare of a keeper that has just been cut off | Harm, to 297 of 4,200 objects. [Known](bugs/keeper-cut-off-from-the-meta-servers.md) |
| `put_many` with gigabytes of attributes | Harm: up to 147 ms late. [Known](bugs/put-many-with-attributes-ends-late.md#still-open) |
| Two of an upgrade beside a dead host | Harm, but they show nothing of [the fix](rollouts.md). One runs no rollout pod, and the other does by hand what that pod refuses to do |
| The guard with separate client certificates | Not reached. It needs etcd 3.5, and Debian 12 and conda-forge offered 3.4 |
| 400 idle engines | Not reached. The script's own process needs more than the machine's 20,000 descriptors |
| The earlier script of a client that joins the wrong pool | Not reached, as before: the client refuses once it hears both |

One part of the run on `5df2003c` was stopped, to free its cores. The three scripts that were cut short ran again from their start.

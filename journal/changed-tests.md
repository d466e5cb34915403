# Changed fault tests, checked by someone who did not change them

**The problem.** A fault test may be changed only if it was wrong, only to one that is as strict, and only with a check by someone else. Two older changes had never
been checked, and the fixes since `1739568` changed several more tests, checks and workloads.

**The choice.** Each old and new form was run against the same planted bugs, at `31ea15b`. Four had become weaker, and were made good.

**The figure.** Two tests passed with a bug planted that they were written to catch, and both bugs are now caught. The new workload of the seeds found three of four planted bugs 23 to 40% less often.

| Change | Was the old form wrong? | Is the new one as strict? | Done |
| --- | --- | --- | --- |
| `EvictionUnderASlowReader` (`f7f4a89`) | Yes | **No** | A second story |
| The check of drains (`83d139b`) | Yes | **No**, but `ec51ce8` has replaced it | |
| The check of drains (`ec51ce8`) | Yes | Yes | |
| Bounded links (`61d7957`) | Yes | Yes | |
| `AReplicaIsPublishedUnheardAndThenTheOthersDie` | Yes, since puts are aborted | Yes | It now asserts its premise |
| The planted bug of a forgotten publication | Its code is gone | It had no successor | A new one |
| A version is committed again while its drop is unanswered | No | **No**: it no longer reached its case | Rewritten |
| The checks of repairs, spares and recovery | | Yes | |
| The workloads of the seeds and of `chaos` | No | **Not at the same length** | Longer runs |

The bugs were put behind switches in a copy of the tree. With all of them off, 200 seeds gave the same trace as the real build. Those that are kept run with
`.venv/bin/python tests/planted/plant.py publication "later requests"`. To repeat another, make the edit that its row describes, and run `sim_stories`, or
`rangewell-sim --seeds N --max-failures N`.

## The slow reader

The old story removed the key in the middle of a read, and demanded that the read succeed. It now fails on all 8 seeds with a miss, because a long read is several requests. Promise 6 has always
allowed a miss for a key that was removed, so the story demanded too much. But it also showed that a whole read outlasts *evictions*, and the new form, which expects a miss, does not.

| Planted bug | The new form | `ASlowReadOfSeveralRequestsOutlastsEvictions` |
| --- | --- | --- |
| A dropped replica's pages are reused while they are sent | caught | |
| A drop closes the connections that are sending the replica | caught | |
| A pinned replica is evicted | caught | caught |
| A put closes the connections that pin a replica | caught | caught |
| A read's later requests are refused once the node has evicted something else | **missed** | caught |

The second story is the old one without its remove.

**Promise 15 said more than the system does.** Nothing protects an object between two requests of one read. On a node with room for 3.5 objects of 4 MB, a reader was paused for 24 ms after its first request, while
five others were put. Its object was evicted before some that nobody had read, and the read missed. The stories do not see this, since they pause their reader while a request holds a pin.

## Drains

The first rule took no account of a replica that is found damaged while a drain's drop is on its way. It fails seed 40009 of the sound system, where the owner had not heard of the damage, so it was wrong. The rule of `83d139b`
was wrong too: it fails seed 217301 at `1739568`. All four rules were applied side by side to the same runs. The table counts the seeds that each rule fails. Only seeds with drains were run, and in the first three rows only those with damage too.

| Planted bug | Seeds up to | The first rule | `83d139b` | `0e988b4` | `ec51ce8` |
| --- | --- | --- | --- | --- | --- |
| None | 60,000 | 1 | 0 | 0 | 0 |
| A drain counts a replica that it knows to be damaged | 20,000 | 12 | 5 | 2 | 12 |
| The owner ignores a report of damage | 20,000 | 2 | 0 | 0 | 1 |
| A drain does not ask the holders that stay | 8,000 | 3 | 2 | 2 | 2 |
| A drain drops with one replica too few | 2,000 | 76 | 76 | 76 | 76 |

So `83d139b` did loosen the check, and `0e988b4` loosened it more. Today's rule fails every seed that `83d139b`'s does. It differs from the first rule only where the report had not reached the owner when it wrote the order.

One allowance is older than all of these, and is wide: any other node that has been killed, been damaged or evicted anything since the drain began counts as a lost holder, even if it never had the object.

## Bounded links

In seed 5729 a node's pulses waited for over a lease behind other connections' bytes. Promise 6 allows the miss that followed, so the test was wrong. The change leaves every check as it was, and long silences
still come from delays, cuts and pauses. Its story fails on all 8 seeds with the bound taken away. Links fill in the seeds with crowds, and among the first 2,000 seeds those catch a remove that does not wait for relays 9 times with the bound and
7 without, and a relay's false residue 4 times and 3.

## A publication that the owner never hears of

An owner now aborts such a put, and the client writes a new version. In the old story the unheard node therefore holds nothing of the acknowledged version, on all 8 seeds, and the story kills every real holder. Promise 6 allows the miss.
The new form kills the owner first, which keeps the old case alive. It catches a new owner that forgets the unheard holder, and it now asserts that this node has the acknowledged version. Its sister story catches a put
that counts the unheard replica, and a node that is left with the aborted one. Each fails on all 8 seeds.

The planted bug that was removed took out code that no longer exists. "A publication that is counted when its stream closes" takes its place.

## A version that is committed again

The test needs an order that is still unanswered when its key and version are used again. It got one from the repair of a commit that named a false holder, and such a commit is no longer repaired.
With `Catalog::Order` matching an answer by version and not by serial number, the test kills the meta server of `1739568`, but passed at `31ea15b`. So did all the stories, and 500 seeds.
It now gets its unanswered order from a drain that can copy only to the paused node, and with that bug it failed 3 times in 3.

## The new checks

The checks of repairs are new, so no allowance in them can loosen anything. The others only became stricter. The simulator used to excuse a last spare for ever once any replica had been lost, and skipped the recovery of any version that had had one evicted. The benchmarks' checker
allowed 7 s, or any time after a pause. Its one new excuse is for a shed after the logs began to be read, when another node's log may lack the replica that it relied on.

Each of the simulator's allowances was taken out in turn, for seeds 1 to 1,500 and the 1,500 full pools among the first 6,000.

| Allowance | Seeds that then fail | Verdict |
| --- | --- | --- |
| The news of an eviction dies with a node or an owner | 2 and 3 | Needed |
| A drop for an unfinished remove is a loss | 0 | Right, since the check of recovery demands that repair |
| A cut from another meta server keeps a node from its owner | 0 | Right, and applies only if the owner really has not heard from the node |
| A drain whose copy was evicted copies again | 0 | Right, or the drain would lose the object |
| A silence of 0.75 s is a loss (tried 1.5 and 2 s) | 0 | Wider than the documented 3 s, because a stream may also have been reset |
| A last spare has 3.5 s (tried 3.13 s) | 0 | Wider than promise 14. The stories are exact: they catch a lease that is 0.3 s too long, and news of a kill that is 0.4 s late |
| That time counts from the keeper's last pulse | 0 | It is what promise 14 says |
| The spares of a replaced ledger | 0 | Right, since those objects are gone anyway |

A new owner that takes every missing replica for a failure fails 141 of 250 full pools, and 143 with the first five allowances taken out or narrowed. So they hide little.

The benchmarks' checker was reviewed by reading only. It takes any sickness of a node, or a shortage of processors, for a silence, although the guarantees say that nothing is rebuilt for a slow node. `chaos` has neither, but
other scenarios cannot show that repair to be needless.

**Seed 50317 fails at `31ea15b`,** with nothing planted. A drain's copy is finished while its owner is paused, and the next owner orders another within 0.24 s of its takeover, which evicts. The check is right.

## The workloads

Full pools took their seeds from the plain ones, which fell from 74% to 49%, and two thirds of them have few kinds of fault. So the same number of seeds finds the older kinds of bug less often.

| Planted bug | Seeds | The old workload | The new one |
| --- | --- | --- | --- |
| A remove does not wait for a silent holder | 500 | 123 | 89 |
| A standby grants a full lease | 1,500 | 30 | 23 |
| *Miss* from an owner that is not confirmed | 7,500 | 50 | 30 |
| A remove does not wait for relays | 1,500 | 7 | 7 |

`make test` now runs 750 seeds and `make test-seeds` 150,000, which have as many plain seeds as 500 and 100,000 had. No seed's course is changed.

In 180 s at half scale, the new `chaos` judged about as many cases of each promise as the old or more, and read back 605 survivors against 573. So the full pool does not excuse its misses away. But every third round now spares the nodes,
and that run had 7 outages of nodes against 13. The default is now five rounds, of which four strike nodes as before, and the long run is 45 minutes in place of 30.

## Afterwards

Promise 15 was reworded, and seed 50317 was fixed in the system.

**Seed 120822** blamed a repair although the owner had given the shard up before the shed. A reviewer agreed that the check was wrong, and rejected our first replacement: it asked about the wrong key, at the time of the kill, and caught a planted bug in 0 of 40 runs where the old
one caught 40. Another rejected the second, which excused an eviction across two restarts (0 against 23). The third excuses one only while its owner has lacked the shard ever since.

**Two planted bugs were missed** once repairs began later and the scheduler had changed, because their stories no longer reached their cases. `ANodeGetsNoCopyUntilItIsRegistered` now lasts until a repair is due, and `ARepairThatIsOrderedJustBeforeAHandoverDoesNotOutliveARemove` is new.
Each fails on all 8 seeds with its bug planted.

A third reviewer found the last check as strict as the first with three planted bugs, and confirmed both stories. The stories now run in eight shards, because under TSan they passed ctest's 900 s. That limit now applies to each shard, and no story changed.

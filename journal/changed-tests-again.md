# More changed tests, checked by someone who did not change them

**The problem.** Five groups of tests were changed after [the last such check](changed-tests.md). They were checked at `e734e1f`, by a model that wrote none of them.

| Change | Was the old form wrong? | Is the new one as strict? | Done |
| --- | --- | --- | --- |
| A drop after the ledger lost a missed change (`79a3f42`) | Yes | Yes | |
| An eviction that could not be reported (`79a3f42`) | **No**: the product changed | **No** | It is a known issue. [Limited in time](#made-strict-again) |
| A node that knows no live meta server (`79a3f42`) | Yes | **No**: wider than its reason | [Narrowed](#made-strict-again) |
| A lost `init --replace` (`79a3f42`) | Yes | Yes, by reading. Nothing reaches it | Open: a story |
| The wait of 60 s for a restarting node (`76d0427`) | There was none | Yes | |
| The tests of the eviction policy, slabs and loans (`3088886`, `360be47`) | Their types changed | Yes | |
| The test of long runs (`360be47`) | No | **No** | [Restored](#made-strict-again) |
| The engines' time limits (`24a2319`) | Yes | Yes | |
| The engines' test of preemption under stuck saves (`24a2319`) | Yes | **No** | [A new test](#made-strict-again) |
| etcd without TLS (`8ee02a7`, `12d4c78`) | No | As before, but no longer of the default | All but one use TLS now |

## The simulator's four exceptions

A copy of the checks counted each use of each exception, on seeds 1 to 600 and 10000000 to 10000199. The seeds that used one were then run without it, and all still passed. So on these seeds no exception hides anything.

| Exception | Uses | In seeds |
| --- | --- | --- |
| A missed change | 0 | 0 |
| An unreported eviction | 49, of 9,190 times that an evicted replica's node failed or drained | 21 |
| No live meta server | 305 | 4 |
| A lost replacement | 0 | 0 |

**A missed change** states promise 10's own exception. It needs that very tombstone gone, the same shard, the same run of the node, and no lease since. It reads none of the log's logic, and [a planted bug](seeds.md#that-the-checks-can-still-fail) is caught.

**An unreported eviction** is a real widening. Promise 11 says that evicted replicas are not rebuilt, and the sentence that [seeds.md](seeds.md) relies on is in `docs/benchmarks.md`, where it describes a benchmark's count.
The check also asks the server under test whether it has the inventory, and sets no limit on how long that takes, so a slower takeover widens its own excuse.
It costs only a needless copy, and is listed among the known issues, but has no story that records it. It should end a fixed time after the ledger and the link both work.

**No live meta server** needs no time to pass. In the four seeds, the given server was back within 0.5, 0.8, 1.2 and 2.5 s of the newcomer's takeover. A repair may not begin for 6 s, yet every replica was credited with a loss, which a needless repair can use up at any later time.
It should count only once the newcomer has owned the shard for as long as other silences must last.

**A lost replacement** is narrow: the ledger must name that version's own pool again, and nothing else may have ended the version. But no seed here reached it, and it was never seen to turn the seed for which it was written.

## The wait for a restarting node

`KillForGood` puts off the end of the faults until 60 s, with the clocks' margin, after the node said that it was restarting. For a node that never said so, nothing has changed.
It takes the 60 s from the product, so it would follow a wrong constant. But `RepairsWaitForAMinute` holds that between 55 and 65 s, and two more stories demand repairs at once if the node returns empty.
It did not notice that `forget absent` left the wait in force, which the audit's `late_restart` did.

## The store's split

Every test of the eviction order survives, with the same expectations, and two are new. The loans' count rose from 100,000 to 180,000 objects, and the test still asserts that exactly one slab is lent.

The old test of long runs demanded that **every** run in a large object's whole MiBs have 64 KiB. The new one demands a **mean** of 256 KiB, on a harder workload.

| On today's arena | Runs under 64 KiB | The shortest | The mean |
| --- | --- | --- | --- |
| The old workload | 0 of 134 | 1 MiB | |
| The new one, 97% full | 7 of 1,682 | 17 KiB | 4.4 MiB |

So the old test was not wrong, and still passes. The new one would pass with runs 17 times shorter than today's. Both should stay, and the mean's limit should be about 2 MiB. Only speed is at stake.

## The engines

These were read, and not run.

A start, and a request that hangs, still fail by the test's limit of 900 s, and no old limit stood for a promise. `handoff_timeout` of 900 s is stricter than 20 s, since a prefill can no longer end by that timeout and pass.
The prefill's test must now see `saved 384`, where it took either outcome. The check that a stuck load holds up no other request has a test of its own.

The test of preemption was split. With saves held *in the engine* it demands 10 hits, but those saves have not begun. With saves stuck *in the pool*, which are the ones that may be reading a page as it is reused, it demands no hit at all, and with none it compares a recomputation with a recomputation.
So no variant is sure to check a save that was under way during a preemption. A hold inside the transfer, after it has begun, would restore that.

## etcd's TLS

`rangewell up` gave etcd certificates, and nine tests that spoke plain HTTP to it were given `insecure=True`. Their assertions stayed. But clearing an alarm, defragmenting, ending a stalled snapshot, an old ledger and the rolling restart then had no test of the default.

`LocalPool.ask_etcd` now presents etcd's own certificate, and eight of the nine have lost the flag. They gave the same results in seven runs of seven, on three cores that the audit and other pools shared.
The test of a hanging name server keeps it, since the certificates do not have its made-up names.

## Made strict again

By a model that wrote neither those tests nor the review above. The first two were [checked later](#the-last-changes).

**An unreported eviction.** The wait for an inventory now ends 6 s after the last thing that could hold it up, by the simulated world's own record: a new, dead or paused owner, a paused or stranded node,
an obstacle between the owner and the node or the ledger, or a fault of the ledger. That is the time to give up a silent stream and dial again. On CI's seeds, the longest such wait was between 4 and 5 s.
The server is still asked, but its word can only end the excuse sooner. Not asking it at all would have excused the whole 6 s after every takeover.

**No live meta server** now counts only once the owner has gone 5 s without ever hearing from the node, of the 6 s that a repair must wait. The review proposed the 0.75 s of other silences,
but that allows for a slow redial, which here is observed directly. The seeds still reach it: the longest spell was between 6 and 7 s.

No seed of CI's fails either check, so neither found a fault in the product. No bug was planted against them.

**Long runs.** The old workload and its minimum are back, as `RoomyArena.EveryRunOfALargeObjectIsLong`. The mean's limit rose from 256 KiB to 2 MiB.

**Preemption.** A new test holds one request's save just before its put reads the pages, and the model does not step on until it is held. Forty older requests then outgrow the engine.
It demands that this very request is preempted, and that a second engine then loads all 384 tokens and gives the right answer. It passed five times of five on each release, beside a build.
No bug was planted against it. The two older variants are unchanged.

## Three later changes

These were read, and not run, by a model that wrote none of them.

| Change | Was the old form wrong? | Is the new one as strict? |
| --- | --- | --- |
| The audit's `Client.put_at_once` (`7203155`) | Yes, by its description. It was never committed | Yes |
| Only stats that have time count as lookups (`3497b41`) | Yes | Yes |
| A rolling replacement waits for `/readyz` (`6c5c26b`) | Yes | Yes, for what is documented |

**`put_at_once`** timed the harness's own work on the event loop, and the promise assumes a free interpreter. Each put is still timed from its call to its return, recorded before it begins,
and has its source poisoned as soon as it ends. Two things are a little less exact. A client killed in mid-batch leaves up to 29 ended puts recorded as unfinished, so their survival is not demanded.
And a put that is cancelled before its task starts would stay so, but the `sleep` lets every task start.

**The lookups.** `Engine::StatAsync` answers a timeout of 0 from the cache and returns before it starts any operation. A real lookup cannot have that timeout, since `_left` raises first.
The limits are the same, and the lower one would fail if real lookups went uncounted.

**The rolling replacement** now does what `docs/operations.md` tells an operator to do. The old one could leave the nodes with no live address, which the assumptions exclude.
No assertion or limit changed, it now also demands that each replacement become ready, and the other three orders still stop everything without waiting.

## The last changes

These too were read, and not run, by a model that wrote none of them.

| Change | Was the old form wrong? | Is the new one as strict? |
| --- | --- | --- |
| Time limits on two excuses for a repair (`27e6e21`) | It was too loose | Stricter, but for a node that is still dialing just after a given server returns |
| No word on an eviction from an owner that is cut off (`3839a4c`) | Yes, given the known issue | **No**: a little wider than its reason |
| Up to five crowds of requests (`eeff637`) | Yes | Yes |
| Loans in a pool with a secret (`4bc61a7`, `3686d2d`) | No: the product changed | Yes, for what is now documented |
| The status page, the dashboard and a long search (`3947a97`) | No: the product changed | Yes, for what is now documented |
| A quota's call is held up by a cut (`ab1ee5e`) | Yes | Yes |
| A client's own object is looked for page by page (`34e13c2`) | Yes | Yes. The check for the other namespace's bytes is the same |
| The tests of a restart with disks, and of a scan (`04621be`) | No: the product changed | Stricter: they demand the exact set of objects. A torn label takes the place of the damaged header |
| A failed drive's objects may go in a restart with kept memory (`04621be`) | There was none | **Wider than its reason** |
| A version that was damaged counts as damaged wherever a disk brings it back (`04621be`) | There was none | **Wider than its reason** |
| `chaos --disks` (`d751cb5`) | There was none | It adds no excuse, and changes nothing without the flag |
| A run of the model without disks starts with none (`f40d86d`) | Yes | Yes. It changes the set-up, and no check |
| The hooks on the kernel's copy follow `readv` (`42dc45b`) | No: the product changed | Yes. That is now the call that writes to the caller's memory |
| New certificates are awaited twice from a meta server (`9e9ff1e`) | Yes | Stricter |
| An overdue server skips the sanitizer's checks at exit (`15794ec`) | Yes: that thread was no leak | Yes for races, which are written as they are found. A real leak of a thread goes unseen in such an exit |

**An owner that is cut off** cannot learn of an eviction, so its old inventory proves nothing. The excuse still ends 6 s after the obstacle does, and never begins again once an owner has been informed.
But it counts any obstacle, either way. One that only delays, or only lies on the way from the owner to the node, lets the news through. What it can hide is a needless copy, and no loss.

**A failed drive** excuses all that its node had only on disk, and did not take back, if any of the node's drives has ever failed a write or is stalled. That covers the node's sound drives too. It should name the drive.

**Damage** on one node marks the copy on any node's disk, though only those saved from the damaged replica can be bad. So the loss of a sound copy of such a version would pass. Neither excuse can hide wrong bytes or a removed version.

**The crowds** repeat only the premise. The comparison of tokens is made once, on the first crowd with a preemption, and the test fails if there is none.

**Loans.** The simulator no longer has a node with a secret that lends nothing. `test_a_pool_with_a_secret_lends_no_socket_a_page` still demands that of the default.

Three changes to the audit came with its new scenarios. They were [checked later](#the-audits-own-checks).

- With drives, a restarted node must take back as many replicas in memory and on its drives together as its log lists. One that is in both counts twice, so a small loss could pass this probe, though not `holders_listed` or `kept`.
  Before, the count was exact for memory, and all that was only on a drive was excused.
- `rollout` took the new `deploy/systemd/disk.conf` for a server's settings, and wanted tokens and TLS in it. It now skips a unit's drop-ins, and judges the same files as before.
- A node's replica log was read once for each restart with kept memory, so a dropped or shed replica could stand in for itself as a survivor. It is now read once.

## The audit's own checks

These are the changes to `tests/audit` from `e734e1f` to `cf6c2b8`, read by a model that wrote none of them.

| Change | Verdict | Done |
| --- | --- | --- |
| A restart with kept memory counts as a silence | Justified: such objects are misses after 10 s. But a node that never became ready lengthened its own excuse by 20 s | It must now answer |
| Kept replicas are counted in memory and on drives together | **Looser**: one that is in both counts twice. Nor did `holders_listed` make up for that, if the lost replica was repaired onto the same node | A replica that is published on a node whose log still has it is now a violation. The count itself is unchanged |
| A listed key must have a version that may be there | **Too loose**: one put that had timed out excused its key for ever | That put must be under way, or have been published somewhere |
| No replica expires early | **Too loose**: one failed put with a short `ttl` excused every version of its key | Only a put that may have made that replica excuses it |
| Drives must bring back what they had | **Too loose**: it counted the whole pool, so the living nodes' memory hid most of what one node's drives could lose | It counts only the killed nodes' objects |
| A `ttl` excuses a miss from when its put began | A little wider than the promise, which counts from the commit | `expiry_after_waiting` holds the difference |
| A failed clear excuses every earlier put, for ever | Justified: `managing.md` says so. A clear of any namespace did too, but there was only one | It must be that object's namespace |
| A damaged drive excuses its node's replicas, and *corrupt* | Justified, but it covers the node's other drive too, since no log names the drive | Open |
| A kill excuses a miss only until a disk brings the object back, and that object need not become a miss | The first is stricter, and the second follows from it | |
| Reads must outlast a short restart; a replica may be taken for damaged only if it was; a log is read once | Stricter | |
| `rollout` skips a unit's drop-ins | The old form was wrong. The new one would pass with no file left to judge | It demands both servers' settings |

Each tightened rule of the checker has a doctored record in `selftest.py` that it must refuse. All 158 records of [the next run](../tests/audit/results/cf6c2b8.md) were judged both ways, and the old checks had hidden nothing in them.

That model then made two allowances of its own. Another read both, and found them sound. The second covers only a miss during a move, of a version that is served again before that move has ended.

- **A put that expired unseen.** A put with a timeout of 5 ms and a `ttl` of 10 ms replaced the object of a holder that had been silent for 12 s. Both its nodes logged it as published, and then as expired.
  The promises allow that, but the check took a put to have had effect only if some call had seen it. It now also accepts one that made all its replicas, if every one of them lasted until it expired.
- **A moved drive.** In the new `disks_moved_kept`, a miss is excused while the drives are being moved, and only for an object that another node then finds on one.
  The scenario now moves the second time between another pair of nodes, so that no drive goes back to a node whose log still lists its replicas.

## The changes after `cf6c2b8`

These were read, and not run, by a model that wrote none of them. No assertion about a promise was dropped, and no checker's allowance for a loss or a wrong answer grew.

| Change | Was the old form wrong? | Is the new one as strict? |
| --- | --- | --- |
| The eviction test's puts are in its set-up (`da79dc2`) | Yes: a miss of a refused put needs no eviction | Stricter: every put must succeed. The doctoring is the same |
| A client without descriptors has 60 s and 5 s, and dials one address (`4a8d240`) | Yes | **Nearly**, as below |
| `status` has 60 s in place of 2 (`a19a768`) | Yes: a slow server's figures were left at 0 | Stricter where a test expects 0. None was about time |
| `put_many` on tiny nodes is no expected failure (`9186f37`) | No: the product changed | Stricter |
| The simulator's checks ignore what a restart finds anew on a disk, until it has a lease (`e52cf21`) | No: the product changed | Yes. It is the rule for a start without kept memory, and what the node held is still followed |
| `KeptMemoryTakesNoOtherDiskThanItLeft` is renamed (`e52cf21`) | No: the product changed | Stricter: the memory must survive too |
| A disk's permissions are checked before `down` (`e14b242`) | No: `down` now deletes it | Yes |
| The test of a node's return under a quota is no expected failure (`6231969`) | No: the product changed | The same text, but **it proves little**, as below |
| An earlier sleeper must keep its objects, in a story and in the model (`69ac9ca`) | No: the product changed | Stricter: the story has four variants, and the model lost its excuse |
| Three of the simulator's excuses are narrowed (`2ada8e4`) | They were too wide | Stricter: each new case is one of the old. They answer [the three objections above](#the-last-changes) |
| Bugs are planted side by side (`6f1a60d`) | No, but too slow | Yes for the bugs. **Slightly less** for the run without one, as below |
| Five planted bugs follow their sources (`e52cf21`, `0be9d58`, `6f1a60d`, `98f8b39`) | They no longer fitted or compiled | Yes: each plants the same fault |
| The simulator's `init` retries on any error but a refusal (`0c53b65`) | No: the product changed | Yes |
| Restarted servers get a session of their own (`75843f7`) | Yes: they had less of the processors than from `up` | Yes |
| CI runs in four rounds, with fewer workers for each core (`3306d02`) | No | Yes: it has every stage that it had, and a stage is skipped only if one that it needs has failed |
| The simulator under sanitizers has 3,000 s in place of 900 (`3306d02`) | Yes: it has its own clock | Yes |
| CI's temporary files are in memory, and `test-disks` is a new stage (`2dfef3f`) | No | Yes for the assertions, but it tries **less**, as below |

**The descriptors.** The assertions are the same, and with one address they found a real fault. But that test no longer has a starved client dial several meta servers.

**A node's return under a quota.** After waking the node, the test waits only until the namespace's `memory_bytes` are within the quota. That can be true at once, before the node has reported anything, so the old bug could pass.
It should first wait until the node has its leases back. The stories of `AtItsQuota` and the audit's `quota_faults` do wait.

**The planted bugs.** A run of seeds now counts as failed only if it prints a failing seed, whatever its exit code. So a simulator that dies without that line raises no false alarm. A bug would be reported as missed, which is safe.

**CI's ledgers.** Only `test-disks` now runs a ledger on a real disk, and no test runs beside a compiler. So CI is less likely to meet a slow sync or a starved server by chance, as it did when it found the wait for SQLite's lock.
The drives of `test_disks.py` never were in `TMPDIR`, but beside the program, so the sanitizers still test those on a real disk.

**The fault test on separate machines** was judged only from [its account](six-hundred-machines.md#the-fault-test). Its limits, seed and load for each host are unchanged, and both runs stay recorded as failed.
A host that drops every packet and loses power looks to the others like one that is destroyed. The late faults left less time to recover in one run, and cut for longer in the other.
But **the takeover was smaller:** a thirteenth of the shards, and not a third. So a pass of this form would not have cleared the failure on 192.

The same reader checked those up to `f517463`.

| Change | Is the new one as strict? |
| --- | --- |
| Only another node vouches for a drain's drop (`5327e83`) | Stricter |
| A simulator that crashes fails a run of planted bugs (`296975f`) | Yes. That ends the objection above |
| The tests of drains, quotas and twin disks (`32904a0`, `9790230`, `01a9471`) | They are only added |
| `test-disks` is taken out, and each stage's temporary folder is freed (`5e5ce67`, `6536cd0`) | Yes: its tests run in other stages. But on a large machine, a ledger in `TMPDIR` is now never on a real disk |

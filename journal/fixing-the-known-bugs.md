# Fixing the known bugs of `217af9ec`: where each stands

Testers, all models, had listed about eighty bugs. This is the state of that list, and of what new testers found. The README has each open bug, and `bugs/` each one's history.

## The list

| Kind | Fixed | Fixed in part | Open |
| --- | --- | --- | --- |
| Wrong answers | Two source addresses; blocks never computed; a decoder's foreign state; a disk's label number; going back to 0.1.0; early expiry after a cut; a `ttl` before its commit; a short listing; a stopping node; the stop token | Weights that differ unseen | A remove's *false* for a silent holder. After a cold takeover [no fix exists](bugs/remove-says-false-for-a-silent-holder.md) |
| Losses in plain use | Drains and repairs beside full drives or records; kept memory of a stale run; carried-on objects in a crash; descriptors and memory at a stop; a restart under a quota; `up`, `down` and `token`; a keeper's failed drive; busy relays; uses and budgets through a restart; less memory; replicas never rebuilt; a flood of concurrent puts; copies that stop | Drains and repairs under a quota; a keeper that is cut off; objects with attributes; a lone huge put; new objects evicted first | |
| Doubt | A wrong date; a noticed wipe; three mishaps; a late or empty ledger; read errors at a start; a full drive; a stall; settings through a wipe. A lost etcd and a lost node together need `forget witnesses` | A disk that is left out, or a copy of one; a disk after a wipe; one lost write | Two copies of a ledger |
| Crashes, hangs and security | `prompt_logprobs`; a failed `stat`; OpenSSL's settings; disk settings; unusable certificates; a bad drive at a start; changes that wait for the dead; stalled logs; SQLite's first page; a flapping ledger; takeovers in large pools | Revocations without a newline; exit handlers; taken socket names; broken links | Stalled backups of etcd; a local client's growth, and a view that keeps puts out |
| Other promises | Late `put_many`; the replica log's "evicted"; `meta.replicas`; ranges that are iterators; a stray replica | Reads through a failover; puts that give up early; needless repairs; the documents' contradictions | Late calls, and the rest |
| Tests that can't be trusted | Four of five planted bugs | [The checkers' allowances](tests-changed-by-the-later-fixes.md) | Unsteady tests |

At `0f9f62a7`, 51 of the list's 54 scripts showed no harm. The one for a lost etcd and a lost node gave its 60 misses, as it must until `forget witnesses`. Two were not given the Helm and the older program that they need, and no variant was run.
What `217af9ec` stored opened whole, after a stop and after a crash.

## What new testers found

| Testers | Found |
| --- | --- |
| Three, on `217af9ec`, for 35 to 55 minutes | 23: 11 in the core, 5 behind LMCache, 7 in the operator's tools |
| Four, on the first fixes, for 20 to 30 minutes | 19, of which about 10 came with a fix |
| Three, on `d6428eb1`, for 40 to 50 minutes | 15, of which 6 came with a fix |
| Two, on the later fixes, for about 20 minutes | 11, of which 7 came with a fix. One of those crashed nodes |
| Three, on `adb7dee1`, for 35 to 55 minutes | 15, of which 10 came with a fix or lay in one |
| Three, on the fixes after it, for 20 to 35 minutes | 20, nearly all in those fixes. One brought removed objects back, and one took a pool down for good |
| Three, on `3799917c`, for 35 to 40 minutes | 18. Two were losses with no fault: expired objects evicted live ones, and a rolling restart outgrew a label |
| Two, on the fixes after it, for about 30 minutes | 10, of which 5 came with a fix and 3 were holes in one. Two were new losses under a quota, and that fix was undone |
| Seven, on `c08c5657` and the fixes after it | 26, of which ten came with a fix or were widened by one |
| Three, on `1e617b82`, and four on the fixes after it, for 10 to 45 minutes | [20](outcome-of-the-bug-fixes.md#the-closing-fixes), of which eight came with those fixes. One fix was undone |

Every tester found something.

## What has not been tried

- **These fixes have had no tester:** all that mend a find of the last two testers, quotas that nodes keep, a put that waits for its abort, and the connectors' latest. Those for bad blocks, slow drives and rotten labels were only read, and no tester has tried the wheel.
- **Some tests were not seen to fail without their fixes.** Their entries say so. Several began as expected failures.
- [One GPU was had](into-the-gpu.md#the-first-run-on-a-gpu), in ten tries.
- [The whole audit](../tests/audit/results/3799917.md) ran only before the latest fixes, on a crowded machine, and did not pass. [The seeds](seeds.md) are short of 150,000, and nothing was fuzzed. The product's newest rules on witnesses, stand-ins and drives are not in the model.
- `make test-planted` ran for 40 minutes at the lowest priority beside eight builds, and did not get as far as its first verdict.
- No fix's cost was timed in turns with `217af9ec`, apart from `cold` and a small `slice`.
- No test runs beside load in CI, and the unsteady tests that [steady-tests.md](steady-tests.md) leaves are unchanged.
- Reads can now succeed before a takeover. Tests that take a read for the end of one may have become weaker, and only two were mended.

## Leads

All are from models.

- A wipe within seconds of all nodes' restart from disk leaves objects held, though every node is back.
- A stopped node that was forgotten after a meta server's restart lost 34 objects in a wipe. Without that restart it lost none. A restore cost 61 on a node that had stopped a second after `forget absent`.
- A node that was paused for 12 minutes lacked all 57 objects that were checked. No logs were kept, and four repeats passed.
- With no fault, five calls were *unavailable* well before their deadlines, since their key was being removed.
- On [80 hosts](six-hundred-machines.md#the-fault-test-on-one-machine), 302 reads failed just after a meta server and etcd's leader lost power. They may have been of absent keys.
- With 4,096 shards after a wipe, each meta server's restart takes 20 to 30 s.
- On small drives, labels alone make `status` warn of wear. It seemed not to mention a drive that was missing at an upgrade.
- By reading: a drain says "empty" while a drive is left out; 32 busy or tiny replicas at the head of `yielding_` may have puts evict copies that a drive has room for; and a request to stop a call may race with `~Client`.

## What went wrong in the work

- A run of the model grew to 105 GB, and stalled the machine for two minutes. It has a bound now.
- With eight models building at once, a change to a common header cost each of them five minutes. A cold build under ASan took 12 to 15 minutes.
- Any change to the protocol gives CI's 1,368 seeds new runs. One such change exposed [an old bug](bugs/map-guard-repeated-after-a-wipe.md).
- Developers locked the files that they edited. Three waited 20 minutes for `messages.proto`, and the lead read their question 40 minutes late. That is one reason why the holding of doubted replicas missed its testers, and is only a patch.
- A new message was added under the same protocol number, which broke reads from older nodes. Only a tester with the older programs could have noticed.
- The same locks later held four developers in a ring for half an hour, and they edited one another's files by consent, against the rule. The naming of drives landed 25 minutes late, so its tester's finds stayed open.
- Developers twice recorded a broken promise as a fix's "cost". Testers found both.
- Locks held the developers up a third time, for up to 40 minutes, mostly on `owner_links.cc`. The drives' fixes again landed too late for the first full run.

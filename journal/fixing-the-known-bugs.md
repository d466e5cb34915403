# Fixing the known bugs of `217af9ec`: where each stands

Testers, all models, had listed about eighty bugs. This is the state of that list, and of what new testers found. The README has each open bug, and `bugs/` each one's history.

## The list

| Kind | Fixed | Fixed in part | Open |
| --- | --- | --- | --- |
| Wrong answers | Two source addresses; blocks never computed; a decoder's foreign state; a disk's label number; going back to 0.1.0; early expiry after a cut; a short listing; a stopping node; the stop token | A `ttl` before its commit; weights that differ unseen | A remove's *false* for a silent holder. After a cold takeover [no fix exists](bugs/remove-says-false-for-a-silent-holder.md) |
| Losses in plain use | Drains and repairs beside full drives or records; kept memory of a stale run; carried-on objects in a crash; descriptors and memory at a stop; a restart under a quota; `up`, `down` and `token`; a keeper's failed drive; busy relays; uses and budgets through a restart; less memory; replicas never rebuilt; a flood of concurrent puts; copies that stop | Drains and repairs under a quota; a keeper that is cut off; objects with attributes; new objects evicted first | |
| Doubt | A late or empty ledger; a lost etcd; read errors at a start; a full drive; a stall; settings through a wipe | A disk after a wipe is held, but not served | Wrong dates, noticed wipes and three mishaps are mended [only in a patch](doubt.md). A disk left out and one lost write are mended only in the model |
| Crashes, hangs and security | Revocations; `prompt_logprobs`; a failed `stat`; OpenSSL's settings in a client; disk settings; unusable certificates | A bad drive at a start; changes that wait for the dead; exit handlers; stalled logs; SQLite's first page; taken socket names | Broken links; takeovers in large pools; a local client's growth, and a view that keeps puts out |
| Other promises | Late `put_many`; the replica log's "evicted"; `meta.replicas`; ranges that are iterators | Puts that give up early | The rest |

## What new testers found

| Testers | Found |
| --- | --- |
| Three, on `217af9ec`, for 35 to 55 minutes | 23: 11 in the core, 5 behind LMCache, 7 in the operator's tools |
| Four, on the first fixes, for 20 to 30 minutes | 19, of which about 10 came with a fix |
| Three, on `d6428eb1`, for 40 to 50 minutes | 15, of which 6 came with a fix |
| Two, on the later fixes, for about 20 minutes | 11, of which 7 came with a fix. One of those crashed nodes |

Every tester found something.

## What has not been tried

- **These fixes have had no tester:** those for certificates, and all that mend a find of the last two testers. So have those for an adapter's file, a fitted length, remarks in the secret file and a save over a quota. The ones for disk settings and hung writes were only read.
- **Some tests were not seen to fail without their fixes:** those of the rule that a quota evicts only for a put, of overlapping long reads, and two of held disks. Several began as expected failures.
- **No GPU could be had,** in four tries.
- The audit, the long run of seeds, fuzzing and `make test-planted` were not run on these fixes. Some new plants were run singly, and several of the last fixes have none.
- No fix's cost was timed in turns with `217af9ec`, apart from `cold` and a small `slice`.
- No test runs beside load in CI, and the unsteady tests that [steady-tests.md](steady-tests.md) leaves are unchanged.
- With other timing, a story gave [a false miss](bugs/false-miss-as-an-unlisted-node-restarts.md), which has since been fixed.

## What went wrong in the work

- A run of the model grew to 105 GB, and stalled the machine for two minutes. It has a bound now.
- With eight models building at once, a change to a common header cost each of them five minutes. A cold build under ASan took 12 to 15 minutes.
- Any change to the protocol gives CI's 1,368 seeds new runs. One such change exposed [an old bug](bugs/map-guard-repeated-after-a-wipe.md).
- Developers locked the files that they edited. Three waited 20 minutes for `messages.proto`, and the lead read their question 40 minutes late. That is one reason why the holding of doubted replicas missed its testers, and is only a patch.
- A new message was added under the same protocol number, which broke reads from older nodes. Only a tester with the older programs could have noticed.

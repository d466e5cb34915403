# Fixing the known bugs of `217af9ec`: where each stands

Testers, all models, had listed about eighty bugs. This is the state of that list, and of what new testers found. The README has each open bug, and `bugs/` each one's history.

## The list

| Kind | Fixed | Fixed in part | Open |
| --- | --- | --- | --- |
| Wrong answers | Two source addresses; blocks never computed; a decoder's foreign state; a disk's label number; going back to 0.1.0; early expiry after a cut; a short listing; a stopping node; the stop token | A `ttl` before its commit; weights that differ unseen | A remove's *false* for a silent holder, where [no fix exists](bugs/remove-says-false-for-a-silent-holder.md) |
| Losses in plain use | Drains and repairs beside full drives or records; kept memory of a stale run; carried-on objects in a crash; descriptors and memory at a stop; a restart under a quota; `up`, `down` and `token`; a keeper's failed drive; busy relays; uses and budgets through a restart; less memory; replicas never rebuilt | Drains under a quota; a keeper that is cut off; objects with attributes; copies that stop; new objects evicted first | A flood of concurrent puts |
| Doubt | A late or empty ledger; a lost etcd; read errors at a start; a full drive; a stall; settings through a wipe | A disk after a wipe is held, but not served | Wrong dates, noticed wipes, several mishaps, a disk left out and one lost write are mended [only in the model](doubt.md) |
| Crashes, hangs and security | Revocations; `prompt_logprobs` | A stalled drive at a start; changes that wait for the dead | The rest |
| Other promises | The replica log's "evicted" | | The rest |

## What new testers found

| Testers | Found |
| --- | --- |
| Three, on `217af9ec`, for 35 to 55 minutes | 23: 11 in the core, 5 behind LMCache, 7 in the operator's tools |
| Four, on the fixes, for 20 to 30 minutes | 19, of which 10 came with a fix |

So about one fix in six broke something. Each of those testers was still finding bugs when it stopped.

## What has not been tried

- **The last fixes have had no tester:** those for the clone, the map's guard, the least pause of a read, and everything that mended a find of the second four testers.
- **No GPU could be had,** in two tries.
- The audit, the long run of seeds, fuzzing and `make test-planted` were not run on these fixes. Some new plants were run singly.
- No fix's cost was timed in turns with `217af9ec`, apart from `cold`.
- No test runs beside load in CI, and the unsteady tests that [steady-tests.md](steady-tests.md) leaves are unchanged.

## What went wrong in the work

- A run of the model grew to 105 GB, and stalled the machine for two minutes. It has a bound now.
- With eight models building at once, a change to a common header cost each of them five minutes. A cold build under ASan took 15 minutes, so the last fixes had to leave the headers alone.
- Any change to the protocol gives CI's 1,368 seeds new runs. One such change exposed [an old bug](bugs/map-guard-repeated-after-a-wipe.md).

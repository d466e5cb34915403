# Tests that failed on a starved machine

CI was refused three times, on a machine whose host at times takes half of the processors. Each section gives the cause of one
failure, what changed, and why the test is as strict as before.

## A doctored record that the checker passed

`test_on_a_pool_that_evicts_each_miss_is_held_against_the_nodes_logs` takes the first miss of a run, deletes one eviction of its key from the
record, and expects the checker to object. Its puts began between 0 and 0.6 s, and its reads at 1.5 s.

With eight runs at once on one core, 13 of 24 failed as in CI. In each, the put of that key had been refused as busy (5), or was acknowledged only after the
read had begun (8). Such a miss needs no eviction, so **the checker was right, and has no hole here.**

The puts are now in the set-up, which runs them one at a time on so small a pool, and ends before the first read. The test also asserts that none failed.
The doctoring and the expected complaints are unchanged. Starved in the same way, 0 of 24 failed.

## An installer that aborted after its work

`make test-deps` once ended with SIGABRT in `packaging/conda_forge.py`, with no message and the packages installed. That would fail all of CI. Our guess, without a core
file, is that a thread of rattler asked for the interpreter while it shut down. The script now ends without that shutdown. A failed install still raises.

## Errors that did not name their cause

A `connect` gives its attempt 25 ms past the deadline to say why it failed, and otherwise reports what was known before.

- **`test_no_pool_at_the_address`: the product was wrong.** The two messages for an attempt that is late did not name the address. They do now, and the test is unchanged.
- **`test_a_client_without_descriptors_says_so_and_recovers`: both were wrong.** With one descriptor left, a dialer opened its socket, could not open another to ask whose
  server it was, and waited in silence until its deadline. The test passed because a second meta server's error named `ulimit -n`, and only if it came within those 25 ms.
  The dial now fails at once with that advice. The test dials one address, so it failed until that fix.
  Its read and put had 2 s, and a put took up to 1.4 s to give up on a machine that was not starved. They now have 60 s, and end by themselves. A `connect` goes on trying until its deadline, so it has 5 s in place of 0.5.
  The assertions are unchanged, and none was about time.

## `status()` with its default timeout

It gives each meta server 1 s, and then leaves that server's figures at 0. So a stall of a second failed tests that count nodes or repairs, and could pass those that expect 0.
Those that do not already wait for a pool to come back now give it `PATIENCE`. None tests how soon it answers. This was found by reading, and not by a failure.

## Two failures that were the ledger's

In the one failure each of `test_clients_stay_with_their_pool_through_a_wipe_of_its_ledger[sqlite]` and `test_a_rolling_restart_of_a_full_pool_loses_nothing`, both under TSan, the meta servers logged
"database is locked" for 46 and 12 s, and one was then given no shards. Without a confirmed owner, a put times out and a lease runs out, as documented. The tests are right, and their workloads and limits are unchanged.

## Looking for the next ones

The release build's Python tests ran on three cores of a busy machine. No sanitizer's build was run.

| Starvation | Result |
| --- | --- |
| 6 workers | 888 passed. 22 failed only because we relinked the program under them |
| 6 workers, and bursts of up to 1 s that took about a third of each core | All 909 passed |
| The same with 14 workers | About 860 passed, and one failed, before the next run began beside it |
| 16 more workers, with servers and workers stopped at random for up to 0.7 s | The load rose to 300, and we ended both runs. Of some 17 failures, two led to the next two sections. The others were mostly servers that did not answer in 60 s, and were not looked into |
| 7 workers with those stops, beside the simulator, after the two changes below | All 665 passed. `tests/bench` and `tests/cluster/api` were left out |

In the third run's failure, a paused node woke and vanished in the second in which the shell that had started the run ended. We take that for the SIGHUP and SIGCONT of an orphaned process group.

### `init` succeeded on a ledger that held a pool

`test_etcds_first_answer_may_come_together_with_its_session_ticket` expects `rangewell init` to refuse. After any failed attempt, `init` took a pool that it found for its own work, even if that attempt had only read.
**The product was wrong.** It now does so only after a write that got no answer. `test_init_refuses_a_ledger_with_a_pool_though_its_first_read_fails` failed before the fix.

### Restarted servers got less of the processors

Two tests of disks lost their only node to silence, while the meta servers ran on. This kernel shares processors out by session. `up` gives each server its own, but a server that a test restarted shared one
with every worker of pytest. `LocalPool.restart` now starts a session too. What that gains by itself was not measured.

## Left as they are

- **The strict expected failures.** By their code, none can pass by luck. Two hold a copy for 3 s, and go on only once it has begun within a 2 s deadline. One waits for a miss that never comes.
  Two depend on what a node holds, and not on when. None passed in the runs above.
- **`test_chaos_keeps_every_promise`** passed in the first three runs. It can still fail when a quarter of a client's reads are refused for lack of processors, since puts then [give way](reads-first.md). That is a known issue.
  Excusing those puts would widen the checker's allowance. Longer deadlines for the reads would have hidden the real bug that this test once found there.

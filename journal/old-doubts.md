# What earlier entries had left in doubt

The entries from before `d553a18` left these open or unexplained, and no other bug report names them. Each was checked against [the promises](../tests/audit/PROMISES.md).

| The doubt | What we did | Outcome |
| --- | --- | --- |
| [A spare may outlast its 3 s in a long review](many-objects.md) | Restarted a keeper in a pool of 800,000 objects | [A bug, fixed](bugs/spares-outlived-a-restarted-keeper.md) |
| [Clearing etcd's alarm had been tried with one meta server only](many-objects.md), and had no test | `test_several_meta_servers_clear_the_alarm_and_lose_nothing`, which fails if the alarm is not cleared | It holds, at a quota of 32 MiB. Large quotas were not tried |
| [Four handshakes that are stuck across a cut hold up other reads](handshakes.md) | Dropped a node's packets for 2, 4, 8 and 17 s under 24 reads, in a pool with a secret | A new read succeeded 0.03 to 0.65 s after the cut ended. No promise is broken |
| [A put can fail while the secret is replaced](reading-as-a-maintainer.md) | Ran its test 60 times on a saturated machine | No put failed. One that did would end as *unavailable*, which is allowed |
| [A large put evicts while other nodes are empty](audit.md) | Read the placement. `NoPutEvictsWhileThePoolHasAmpleRoom` covers it | It can still happen if under a third of the pool's memory has room. A put may evict |
| Objects with large attributes evict others from a pool that has free pages | Nothing | A put may evict, and [SECURITY.md](../SECURITY.md) says that writers can evict each other |
| [`PutMany` and views bypass admission](admission.md) | Nothing | That admission was not kept. No promise says which calls are refused first |
| Refusals took over a second on a starved machine | The audit now measures each | Its slowest lately took 56 to 88 ms, on saturated cores. See [its results](../tests/audit/results/) |
| Optionals are used unchecked | Ran that check of clang-tidy on `src` and `python`, and read about half of the hundred places that it named | None of those is a fault: a state or a constructor sets each. The check of narrowing was not run |
| [A meta server's answers and orders, and settings files, are not fuzzed](fuzzing.md) | Nothing | They come from trusted servers, under a checksum, or from the operator. Still not fuzzed |
| A GPU load falls back to the ring in silence, and registers a whole node | Read the code | `memory.counters()` shows the first. The second pins no extra memory. Both are matters of speed |
| [vLLM hits stalled for 0.3 to 0.45 s](engines-vllm-connector.md) | Nothing | An engine with no connector stalled on those cores too |
| [Broken promises whose records are gone](unexplained-broken-promises.md), and [`kept` on 176 machines](separate-machines.md) | Nothing can be done without the records | Unexplained. The second fits [a bug that is fixed](bugs/deaf-owner-says-miss.md), but that is not shown |
| Slow name servers | Nothing | Untested. A tester suspects that one would hold up all new connections to etcd |
| systemd, Docker and Kubernetes | Nothing | The recipes' commands are tested, and have never run under those |

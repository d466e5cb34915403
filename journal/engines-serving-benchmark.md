# Measuring real servers beside Mooncake and LMCache

**The problem.** The only comparison with a trained model had been made by hand, and nothing checked the connector's targets.

**The choice.** `make bench-engines` keeps one vLLM server for each store, and gives them the same prompts in turns, in a random order. A target is judged on the median ratio of those turns.

| Option | Why not |
| --- | --- |
| Run each store's whole test in turn | The same miss took from 3.5 to 6.8 s on the plain engine as the machine's load changed, and one target is 3% |
| Two engines for each store | Eight servers don't suit four cores. An engine whose own cache has been emptied must load as another would: all three stores served the same 33,280 tokens |

**The one run** is in `bench/results/engines.json` and [the manual](../docs/engine-results.md#measurements). It missed three targets of six, and the two rates that it met were within its noise.
An earlier run of three rounds was lost to a bug in printing its report.

- **A hit took 0.78 of Mooncake's time,** against a target of 0.5. In the lost run's log, a match took about 1 ms and a load of 94 MB took 25 ms. So about 210 of our 237 ms are the engine's own work on two cores,
  and a load that cost nothing would still miss the target here.
- **A miss cost 6%,** against 3%. The turns ranged from 3% less to 15% more. A save of 94 MB into a node's new memory took 87 to 109 ms, and may have taken the engine's cores. That was not checked.
- **A paused pool left 0.947 of the rate,** from two turns of 0.97 and 0.93.

Run it on a quiet machine before acting on the last two.

## The floor, and the one thing that was tuned

The machine never became quiet: its host took 25 to 40% of these cores' time, at a load of 45. With four bound threads the plain engine's own hit then took from 0.3 to 6.3 s, so that run was useless.
These figures are with the model on one core and two more beside it, by a script that sends token ids. **None of them replaces the benchmark's.**

**A hit's floor is a hit in vLLM's own cache,** which still computes the prompt's last 32 tokens. The benchmark now reports it. Fifteen turns, in ms:

| | Median | Least | Median over Mooncake's |
| --- | --- | --- | --- |
| vLLM's own cache | 389 | 282 | 0.51 |
| Rangewell, before the change below | 468 | 371 | 0.61 |
| Rangewell, after it | 409 | 268 | 0.53 |
| Mooncake | 768 | 509 | |

So the target of 0.5 lies at the floor, and a load that cost nothing would miss it here. Loading layer by layer during the step could hide the 39 ms that are left, but a slow pool would then stall every request of that step. It was not built.

**The change.** On a CPU, vLLM binds the model's thread to one core, and new threads inherit that. All 19 of ours, the client's included, ran on that core. They now get all the engine's cores.
By each thread's processor time, which a busy host changes least, in three turns:

| ms on the model's core, by other threads | Before | After | Now on any core |
| --- | --- | --- | --- |
| A hit of 94 MB | 32, 44, 33 | 18, 14, 13 | 28, 26, 18 |
| A miss | 282, 270, 201 | 237, 210, 196 | 25, 45, 25 |

What stays on that core is vLLM's own threads. The mean wait for a load went from 56 to 35 ms with eight cores, and stayed at 39 with three. The gain in the first table is within its noise, and in three other turns there was none.

**A miss** costs the worker those 25 to 45 ms, and the request its match, which took 10 ms. That is about 1% of the benchmark's prefill of 4 s, so I take most of its 6% for noise. The node's own work was not counted.

**A paused pool** cost the first request its `match_timeout`, 257 ms, and each later one 3 to 14 ms of waiting in which the engine is free. The one wait is 3% of a turn of 8 s, and the first run had only two turns to take a median of.

The benchmark itself ran once more, only to check its code: one turn with a prefix of 256, at a load of 102. It missed four targets (1.14, 0.94, 1.23 and 0.79), and vLLM's own hit was slower than Mooncake's. Its answers were all right.

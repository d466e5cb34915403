# Measuring real servers beside Mooncake and LMCache

**The problem.** The only comparison with a trained model had been made by hand, and nothing checked the connector's targets.

**The choice.** `make bench-engines` keeps one vLLM server for each store, and gives them the same prompts in turns, in a random order. A target is judged on the median ratio of those turns.

| Option | Why not |
| --- | --- |
| Run each store's whole test in turn | The same miss took from 3.5 to 6.8 s on the plain engine as the machine's load changed, and one target is 3% |
| Two engines for each store | Eight servers don't suit four cores. An engine whose own cache has been emptied must load as another would: all three stores served the same 33,280 tokens |

**The one run** is in `bench/results/engines.json` and [the manual](../docs/engines.md#measurements). It missed three targets of six, and the two rates that it met were within its noise.
An earlier run of three rounds was lost to a bug in printing its report. Nothing has been tuned since.

- **A hit took 0.78 of Mooncake's time,** against a target of 0.5. In the lost run's log, a match took about 1 ms and a load of 94 MB took 25 ms. So about 210 of our 237 ms are the engine's own work on two cores,
  and a load that cost nothing would still miss the target here.
- **A miss cost 6%,** against 3%. The turns ranged from 3% less to 15% more. A save of 94 MB into a node's new memory took 87 to 109 ms, and may have taken the engine's cores. That was not checked.
- **A paused pool left 0.947 of the rate,** from two turns of 0.97 and 0.93.

Run it on a quiet machine before acting on the last two.

# An engine's test timed out in CI

**How it showed.** `llama4-ngram` got no answer to its first request within 60 s, and CI refused a round's work. The failure showed no engine's log.

**The cause** was neither a hang nor the connector. N-gram speculation starts Numba, whose start sets OpenMP's thread count to one for each core, whatever `OMP_NUM_THREADS` says.
Each of the model's kernels then spun at a barrier until its slowest thread had been given a processor. One request, in vLLM 0.32 with no connector, on ten otherwise idle cores:

| | Wall, s | Processor, s |
| --- | --- | --- |
| As it was | 5.9 to 7.5 | 39 to 46 |
| `NUMBA_NUM_THREADS=1` | 0.33 to 0.36, and 2.3 for the first, which compiles | the same |

I had expected the compiling to be the cause. Beside the rest of the suite, the same first request took 94 s, still with no connector.

**The fix.** `tests/engines/conftest.py` gives Numba one thread, and has OpenMP sleep where it would spin. In a whole run, no engine's third busiest thread used more than 0.3 s.

**Others of its kind** turned up with 8 workers on 8 cores, on a machine at a load of 50:

- Three tests paused the nodes to keep a transfer stuck while the engine served other requests. The pool gives up on a silent node after 3 s, and one of them failed when its prefills took 4 s.
  A plug-in now holds the transfer in the engine, for as long as it takes. The paused nodes stay, with the checks that hold at any speed.
- A request of 150 tokens took 27 of its 60 s. A request now fails after 60 s only if its engine has stopped making tokens.
- A start took 163 of its 300 s. Only the test's own timeout limits it now.
- SGLang chooses a port for torch as it starts, and binds it 20 s later. Once it had been taken by then. The tests now reserve one for it.

A failure now shows the end of each engine's log.

**The cost of the suite** is nearly all imports, 12 to 18 s in each process. An engine of one rank now has two processes and not three, as on a GPU, except where a test asks for three.
Idle SGLang servers sleep, the workers share the models, and vLLM's two releases no longer overwrite each other's cache.
A run with 16 more tests took 70 processor-minutes at a load of 40 to 50, which makes each import dearer. CI had measured 77 for the old suite. The two were not run in turns.
Forking the processes would save about half of the rest, but would no longer show that the plug-ins and settings survive a spawn.

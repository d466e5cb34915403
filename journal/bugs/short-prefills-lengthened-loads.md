# After hits in its own cache, vLLM waited far too long for a slow load

**How it showed.** A tester slowed the nodes' links. A request waited 10 s for its load, where `load_timeout` was 2 s and computing took 0.3 s.

**The cause.** The time to compute a token came from the last 32 prefills. One of two tokens costs a whole step, so a run of those made a token seem 30 times as dear.

**The fix.** Prefills are kept apart by length, and a prefix is judged by those nearest its own. If all are far shorter, the wait is also limited by the slowest rate of loading, as it is before any prefill.

**The test.** `test_prefills_of_a_few_tokens_do_not_lengthen_the_timeout_of_a_long_load` failed before.

**The cost.** Figures for a length that has become rare stay until it is seen again.

# Other data-parallel ranks' experts were no part of the weights' name

**Found by.** A tester of the connectors, a model, by reading.

**How it showed.** With `--enable-expert-parallel --enable-ep-weight-filter`, vLLM's loader skips the experts of other ranks. Two checkpoints that differed in the last of four experts were read through vLLM's own iterator.
With the filter of the first of two ranks they got one digest, and without a filter two. So those ranks of two such models would share state, and give wrong tokens. No such tokens were produced: on a CPU, vLLM 0.32 starts with two such ranks, but raises `NotImplementedError` at the first request.

**Cause.** `of_all_ranks` gathers the names of tensor- and pipeline-parallel ranks only. Without the filter, every tensor passes every rank, so the default was sound.
A `sharded_state` file is named by those two ranks alone, so data-parallel ranks can hold different experts if their hosts have different files.

**Fix.** A mixture of experts with several data-parallel ranks, and with that filter or format, needs a `model_id`, like any other whose tensors are not all seen. What was seen stays in the name.
Gathering from the data-parallel group was not built. Its ranks are engines of their own, so one that elastic scaling adds could wait for ever.

**The price.** Such an engine is refused until it has a `model_id` or drops the filter. Under LMCache it runs, and the pool keeps nothing of it.

**Tests.** Both cases of `test_a_rank_that_reads_only_its_own_experts_needs_a_model_id` failed before. A real vLLM 0.32 with two such ranks is refused, and starts with a `model_id`. 0.36 was started only with one rank.

**Not covered.** Data-parallel ranks that are by mistake given different whole checkpoints. Each is named by its own.

**The first fix left out EPLB on 0.36.** See `experts-under-eplb.md`.

# SGLang's saves held its memory for many times `save_timeout`

**Found by.** A tester of the connectors, a model.

**How it showed.** With links of 2 MB/s to the nodes, the host pages of 16 prompts stayed locked for 40 s after the last answer, where `save_timeout` was 10 s. `/flush_cache` was refused all that while.

**Cause.** SGLang locks the pages when it queues a save, and runs one at a time. Each batch's clock began only with its own call, so none ran out of time, and the breaker never tripped. Loads had the same mistake (`sglang-loads-queue.md`).

**Fix.** A save has one deadline for all its batches and kinds of state, which runs from when it was queued. One that reaches the head of the queue after that fails at once, and leaves the breaker alone.
In the tester's case the flush, tried every 0.5 s, then succeeded 11.1 s after the last answer.

**The price.** What can't be sent within `save_timeout` is no longer saved: in that case, most of the 16 prompts. The same goes for the end of one very long prompt.

**Test.** `test_a_save_that_has_queued_for_all_of_its_time_is_dropped` failed before.

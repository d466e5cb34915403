# vLLM's connector saved blocks that no step had computed

**Who found it.** A tester of the engines, a model.

**How it showed.** With `--scheduling-policy priority` and a full cache, one tenant's pages were stored as another's, and a second engine gave wrong tokens from them. There was no fault.

**Cause.** vLLM enters a chunk's blocks in its cache as it schedules them. If a more urgent request then finds no pages, it takes that chunk back in the same step, and leaves the entries. The request resumes with a hit on pages that
hold whatever was there before. The connector trusted `num_computed_tokens`.

**Fix.** The connector notes the pages that each running request is about to write, and removes from vLLM's cache those whose request is not in the step. So the engine's own answer is right too, which it is not without a connector.
This is part of [a wider rule](../engines-origins.md), and covers LMCache.

**Tests.** `test_pages_whose_step_was_taken_back_are_no_hit`, and `test_real_vllm_gives_the_right_tokens_after_it_took_a_step_back` on both releases. The first version of that passed without the fix, since the urgent request overwrote all the unwritten pages. The tester's script gave right tokens in 8 trials of 8 on each release.

**Cost.** New identities, since the wrong objects can't be told from the others.

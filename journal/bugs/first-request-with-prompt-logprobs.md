# A first request with `prompt_logprobs` ended the engine

**Who found it.** A tester of the engines, a model.

**How it showed.** An engine in the caller's own process raised an `AssertionError` in its first step.

**Cause.** The connector makes requests wait until the workers have reported, and asserted that none had pages before. vLLM overrules that wait for a request that skips its prefix cache.

**Fix.** Such a request loads nothing, so there is nothing to do for it. It is saved like any other, unless it ends in that first step.

**Test.** `test_real_vllm_gives_the_right_tokens_after_it_took_a_step_back` begins with such a request, on 0.32. On a CPU, 0.36 lacks a kernel for it.

**Cost.** None.

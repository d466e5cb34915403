# After a failed load, LMCache stored chunks that were not yet computed

**Who found it.** A tester of the clients, a model, on real engines. A developer, also a model, read the same in LMCache's code.

**How it showed.** LMCache's server was restarted, or cleared, while a request with a hit waited for pages. Another engine then gave wrong tokens for that prompt from the pool.

**Cause.** LMCache takes a request's computed tokens to be its hit plus all that was scheduled since, even if the hit never loaded. Only the pages that the request owns limit that, and the last of them is not full
unless the step ends on a block. The same happens to a request with `prompt_logprobs`, for which vLLM ignores the hit.

**Fix.** In each step, our subclass limits LMCache's stores to what vLLM will have computed after it, and to [known state](../engines-origins.md). It also gives LMCache a request's whole table of pages at each admission.
By reading, LMCache would otherwise keep the pages that the request lost when another connector's load failed.

**Test.** `test_lmcache_stores_no_chunk_before_it_is_computed`. Its first version passed without the fix: the lookup had not answered by the first step, so the request is now made to wait.
The tester's two scripts, for an expired lock and for `prompt_logprobs`, gave right tokens.

**Cost.** None known.

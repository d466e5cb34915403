# Beam search and scoring ignored a request's wishes

**Found by.** A tester of the engines, a model.

**How it showed.** With `use_beam_search`, a request with `max_offload_tokens: 0` or a `ttl` got 200, and was stored for ever. So did one with a bad `ttl`. `/generative_scoring` did the same.

**Cause.** Those routes make `SamplingParams` of their own, without the caller's `kv_transfer_params`. vLLM 0.36 has over a dozen places that do.

**Fix.** `vllm/front_end.py` knows no route. A dependency of the whole FastAPI application checks the wishes in a call's body, and notes them in a context variable. `AsyncLLM.add_request` adds them to whatever that call gives the engine. Pooling requests and forms have no place for them, and get 400.

`_check_model`, which every route calls, looked like the one place to note them. But it runs in a task of its own, and a streamed answer is produced outside that task. It remains for `vllm run-batch`, which has no HTTP.

**The same mistake elsewhere.** Behind LMCache a `ttl` or `retain` was ignored. So was a `max_offload_tokens` of `"0"` or `0.0`. Both now get 400.

**Tests.** `test_every_kind_of_route_obeys_the_wishes_or_refuses_them` and `test_a_ttl_that_lmcache_would_ignore_is_refused`. The script shows no harm on vLLM 0.32 to 0.35. A real pooling engine answered 400 on four routes, which no test in CI covers.

**The price.** Requests whose wishes were ignored in those ways are now refused.

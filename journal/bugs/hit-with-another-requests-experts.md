# After a hit, SGLang returned another request's routed experts

**How it showed.** A tester ran a Qwen3-MoE in SGLang with `--enable-return-routed-experts`. All 592 loaded tokens came back with the experts of the request before,
which may be another user's. The output tokens were right.

**Cause.** SGLang keeps the experts by each token's slot on the device, and a load does not write them. We had [refused the flag only in vLLM](hit-without-routed-experts.md).
By reading, `--enable-return-indexer-topk` works in the same way.

**Fix.** The back end refuses both flags at the start.

**Test.** `test_what_sglang_keeps_for_each_token_beside_its_state_is_refused`.

**Cost.** Such a server can't use the pool.

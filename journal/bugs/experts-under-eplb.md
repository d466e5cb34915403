# Under EPLB, vLLM 0.36 skipped other ranks' experts and needed no `model_id`

**Found by.** A tester of the connectors, a model, by reading the fix in `experts-of-other-ranks.md`.

**How it showed.** Only in vLLM's source, since it refuses EPLB on a CPU. With `--enable-eplb`, 0.32's `_init_ep_weight_filter` returns without a filter. 0.36's filters by the first placement, unless EP is elastic.
So two models that differed only in another data-parallel rank's experts would have had one name.

**Cause.** The condition was copied from the logic of 0.32 alone.

**Fix.** `releases.filters_experts` has the condition of each release. 0.36 also drops the filter if the model's layout is not the expected one. That can't be seen from the configuration, so such an engine needs a `model_id` too.

**Test.** `test_the_newer_release_filters_under_eplb_too`, on a real configuration with the flags and the release set afterwards. Its case for 0.36 failed before. No engine was run with EPLB.

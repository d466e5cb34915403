# The transformers example gave wrong tokens for some models' own settings

**How it showed.** A tester gave it models with `use_cache` off, with `num_beams` or `prompt_lookup_num_tokens` in `generation_config.json`, and with
a sliding window. Each gave wrong tokens, and most saved wrong state for others.

**The cause.** `generate` takes its defaults from the model, and each of those settings leaves something other than one sequence's state in the cache.
Nothing refused windows.

**The fix.** The example generates greedily with settings of its own, and refuses a model unless every layer attends to every token.

**The test.** `test_a_models_own_way_of_generating_does_not_spoil_its_state` and `test_so_are_sliding_windows` failed before.

**A second tester** got wrong tokens from models whose attention is not causal. Those are refused too (`test_and_attention_that_looks_ahead`, which failed before).

**The cost.** It ignores all of `generation_config.json` but the end token.

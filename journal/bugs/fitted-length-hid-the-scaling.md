# `--max-model-len auto` shared state with an engine of another rotary scaling

**Who found it.** A tester of the connectors, a model.

**How it showed.** With a longrope model, one vLLM had `auto`, and another was given the length to which the first had been fitted. The second gave 5 wrong answers of 5, on both releases.

**The cause.** vLLM builds the model for its longest context, which chooses the scaling, and fits the setting to its memory afterwards. The identity had only the fitted length.

**The fix.** Where the length bears on the state, a fitted one is named apart from a given one. Llama 4's tuning of attention had the same mistake. No other engine's identity changes.

**The test.** `test_so_does_the_longest_context_if_the_rotary_scaling_is_chosen_by_it` has this case, and failed before.

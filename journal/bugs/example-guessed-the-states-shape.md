# The transformers example crashed on Qwen2 and on MLA models

**Who found it.** A tester of the clients, a model.

**How it showed.** With `--pool`, Qwen2 raised `AttributeError`. DeepSeek-V3 died in its save, and printed no tokens.

**Cause.** The example read the state's shape from two settings that not every model has, and took keys and values to have one shape.

**Fix.** It computes one token and looks at the cache. Keys and values may differ, so MLA works. A model whose layers differ is refused with a message. What was stored for Llama has the same bytes and names.

**Cost.** One more token is computed in each run.

**Test.** `test_the_shape_of_the_state_need_not_be_in_a_models_settings`, which also has GPT-2.

# Engines shared state whose rotary scaling depends on a prompt's length

**How it showed.** A tester gave one SGLang engine a long prompt for a model with "longrope" scaling, as Phi-3.5 has, and another engine a prefix of
it. 15 of 15 tokens differed from those of an engine with no pool. So did 16 of 16 in vLLM 0.32 with `--model-impl transformers`.

**The cause.** Those layers switch to another scaling once any position in the batch is past the original length, so a prefix has two states. The
engines' own caches have the same flaw, but the pool spread it. Only the example for transformers refused such models.

**The fix.** Both connectors refuse to start if the context is long enough for the scaling to change: "longrope" in SGLang, and "longrope" or
"dynamic" in transformers' code under either engine. The message gives the longest context that works. vLLM's own layers choose once, and are still
served.

**The test.** `tests/engines/test_rotary.py`, whose four refusals failed before. The tester's script now ends in the refusal for both engines.

**The cost.** Such models can use the pool only up to their original length. vLLM 0.36 is refused alike, though the tester read that its transformers
back end settles "longrope".

# Beside NIXL a recurrent model gave wrong tokens, and on vLLM 0.32 the two did not start

**How it showed.** At `a42bcae`, on 0.36, with our connector listed first and blocks of 384, three of three prompts of 769 tokens gave other tokens after a hit.
On 0.32 the engine failed at its start in either order.

**Causes.** We matched a prompt as it arrived, and NIXL then dropped its last token. The hit of 768 was now the whole prompt, so vLLM went back one token, and
the recurrent state took that token in twice. And 0.32's `MultiConnector` gives its first child's handshake to every child.

**Fixes.** A match is made again if the request's length has changed when vLLM asks for it. Cutting the hit short would not do, since a recurrent state exists only
at checkpoints. Workers now describe their state in their report of the engine's first step, so we use no handshake.

**Test.** `tests/engines/test_vllm_nixl.py`, with the real NIXL, and one engine for each order.

**A difference that is not ours.** On 0.36, two of six prompts of 770 tokens still differ between a miss and a hit, as they did before. With NIXL alone and a hit in vLLM's own cache,
both change in just the same way.

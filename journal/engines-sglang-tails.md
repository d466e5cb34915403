# Windows and recurrent layers in SGLang

**The problem.** The back end refused Gemma-3, gpt-oss, Qwen3-Next and every other model for which SGLang keeps a second pool.

**The choice.** Full attention stays in chains of large objects. Each page of a window, and each recurrent state, is an object of its own, keyed by its page's hash.
A match finds the chain's end, then looks for a tail among the last 8 ends, and 8 times as many in each further round trip.

| Option | Why not |
| --- | --- |
| `kv.HybridCache`, as for vLLM | It needs the whole prompt and all groups in one call. SGLang passes the tails before the chain, in calls of their own, and may leave out the earlier keys |
| Look up every page's tail | That is 2,000 keys for 128,000 tokens in pages of 64. The next turn of a chat finds its tail within the first few |

Neither was built, and no speed was measured. With several ranks, each reports only the ends of its last round trip, so ranks that have lost different tails may agree on none.

**Running them on a CPU** took most of the time.

- The first hit on Gemma gave other tokens. So did a hit in SGLang's own cache: its plain attention writes a window to that pool's slots, and reads it from the full pool's. The tests patch that.
- Before that, a hit had seemed right, because SGLang ties Gemma's output layer to its embeddings and the seeded model repeated one token for ever. The test's model now has small embeddings.
- Qwen3-Next's kernels run in Triton's interpreter, with four patches. A prompt of 650 tokens had not passed its first layer after about a minute, so the test has one recurrent layer and 66 tokens.

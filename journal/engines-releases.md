# An upgrade of an engine never stops it

## The problem

The connector knew vLLM 0.32 and 0.36 by number, and stopped the engine on any other release. vLLM makes one every two weeks. A trial as a user found three of the last five refused,
though 0.35 worked, and 0.31 crashed under the flag that the refusal suggested, because the code took every release but 0.32 for 0.36.

## What was chosen

- **Differences are probed for** (`vllm/releases.py`). A number now decides only whether a release may use the pool unasked.
- **Any other release gets an idle connector,** which subclasses the engine's base class and nothing else. Abstract methods that it doesn't know become stubs. It also stands in if the real one fails to import, or has become abstract.
- **The opt-in names a release.** A `1` left in a deployment from the last upgrade would let the next one in unchecked. It still works, since it was documented.
- **The check is a command, and not a step of the engine's start.**

| Option | Why not |
| --- | --- |
| Check at each start, and use the pool if that passes | The real connector would have to run first, and its patches of the scheduler can't be taken back if they crash. It would also add a minute to each start |
| Take the connector out of the configuration | It needs a hook in vLLM's private code, which is what may have changed, and leaves no `in_use` to alert on |

## What the releases really differ in

| | 0.31, 0.32 | 0.33 | 0.34 | 0.35 | 0.36 |
| --- | --- | --- | --- | --- | --- |
| Hashes cover a draft's lookahead | No | **Not beside a connector** | If the connector says so | Yes | Yes |
| Experts are filtered under EPLB | No | No | Yes | Yes | Yes |
| `skip_reading_external_kv` | No | No | Yes | Yes | Yes |
| Groups describe themselves | No | No | No | Yes | Yes |
| Counting pages takes `num_prompt_tokens` | No | No | No | No | Yes |

**Probing for an attribute would have given wrong state.** 0.33 has `num_hash_lookahead_tokens`, but it is 0 whenever there is a connector, and so it is on 0.34 by default. The old opt-in would have saved a draft's state under hashes
that did not cover it. The probe is therefore of the value. I first guessed that 0.34 would then just work. Its EAGLE test was refused, until the connector declared `supports_lookahead_block_hashes`.

The servers of 0.33 to 0.35 also need `orjson`, which neither 0.32 nor 0.36 imports.

## The check

A hit in the pool is compared with a hit in the engine's own cache, by five log-probabilities for each of four tokens, to within 0.001. Comparing with a new computation raises false alarms: with fp8 state, an engine with no connector differed from itself in 7 of 8 answers.
Before each hit the engine runs other prompts, or a load that missed some bytes could find the right ones still in its pages.

Preemptions can't be compared so, since a preempted request computes its state twice. There the allowance is 0.01, and four times the distance that rounding alone gave in the same run. That is a weaker test, most of all in bf16 and fp8.
vLLM is made to preempt by taking all but four prompts' pages from it, which needs the engine in the check's own process. A small `num_gpu_blocks_override` would need the block's size beforehand. SGLang has a switch for it.

| Run, on CPUs | Result |
| --- | --- |
| The seeded Llama on vLLM 0.31 to 0.36, and SGLang 1.0.1 and 1.0.2 | All pass, in 22 to 58 s. Each vLLM had one preemption, and SGLang eight |
| SmolLM2-135M in bf16, and with fp8 state, on 0.32 | Pass |
| Gemma-3 on 0.36, and Qwen3-Next on 0.32 | Pass, with 3 and 10 preemptions |
| The last layer is neither saved nor loaded, in either engine | Fails at the first hit |
| vLLM's saves are late, and don't hold their pages | Passes the hits, and fails after the preemptions: 1.12 off, where 0.01 is allowed |

0.31 passes, but stays untested, so that `make test-releases` has a real release on which to try the idle connector. SGLang's is tried only under a faked number, since 0.5.23 needs packages that the tests lack.

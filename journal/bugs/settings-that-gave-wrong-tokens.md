# Four settings that could give wrong tokens, or end the engine

**Found by.** A reviewer and a tester of the engines, both models. Only the last was shown on real processes. The others were read.

| Setting | What could happen | Fix | Test |
| --- | --- | --- | --- |
| vLLM's data-parallel ranks of a mixture of experts, with different checkpoints | Each was named by its own weights, but computed with the others' experts | The ranks gather their names. Equal checkpoints keep the identity that they had. Under `--enable-elastic-ep` a rank that is added later would ask alone, so that needs a `model_id` | `test_another_ranks_checkpoint_is_part_of_the_identity` |
| LMCache's `unmarked_keys` | One request with an adapter gave other engines wrong state | It now admits only the keys of LMCache's benchmark. Other engines serve without the pool, with a warning | `test_no_setting_lets_an_engine_share_keys_that_name_no_weights` |
| SGLang 1.0.2's `--hicache-mamba-dtype int8` | Attention state that was computed on top of a rounded recurrent state was shared with exact engines | The pattern `hicache_*` became a list of what is known to be harmless. The default, `auto`, is still left out, so that stored state keeps its keys | `test_a_setting_of_the_host_cache_counts_unless_it_is_known_to_be_harmless` |
| SGLang's `--enable-streaming-session` | A session's second turn ended the engine, in SGLang's own code for any storage back end | Refused at the start | `test_what_sglang_keeps_for_each_token_beside_its_state_is_refused` |

SGLang 1.0.1 and 1.0.2 have the same identity as before under default settings. A real vLLM 0.32 with two data-parallel ranks starts, and both log one identity.

**The price.** Engines other than vLLM can no longer use the pool through LMCache. All data-parallel ranks of a mixture of experts must have the connector, or those that do wait for the others as they start.

**Not covered.** A `model_id` that is used for two sets of weights, where it is all that names them. No CPU runs a request on several data-parallel ranks.

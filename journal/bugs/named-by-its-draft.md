# A vLLM engine could be named by its draft model alone

The loaders `ipc_cache`, `model_share` and `tensorizer` make their models without `create_model`, where Rangewell begins to follow the tensors. With nothing seen, such an engine was refused.
But beside the first two, vLLM loads a draft model from disk. Its digest was then the whole name, so two fine-tunes with one draft and one configuration would have shared state.
This was found by reading vLLM's loaders, and was never released. None of the three has been run here.

Now every loader's `load_model` is watched, and one that reports no model counts as unseen, so the engine needs a `model_id`.
`test_a_draft_model_that_was_seen_does_not_name_a_target_that_was_not` has a loader of that shape, and failed before.

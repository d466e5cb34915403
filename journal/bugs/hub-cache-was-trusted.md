# Weights in the hub's cache had a published commit's name, though they were not that commit's

**How it showed.** A tester copied one commit's link over another's in the cache (`cp -a`), long before any start. A vLLM on a host with an untouched cache then
loaded 256 tokens of that state, and gave 16 wrong tokens of 16. We had found a second way by reading, and listed it as a known issue: a file is edited, the engine reads it, and it is
downloaded again before the connector is made.

**Cause.** A file counted as published if it matched the digest that names its blob. Such a file was left out of the name, and spared the rule against changes during the start.
But that digest says nothing of which commit the blob belongs to, nor of what the engine read earlier.

**Fix.** The exception is gone. A commit's folder is named by every byte of its files, and watched, like any other folder. One that has no weights in it needs a `model_id`.

**Tests.** In `tests/engines/test_weights.py`: `test_or_that_now_links_to_another_commits`, `test_an_edit_that_a_download_undoes_while_the_engine_starts_is_noticed` and
`test_one_whose_weights_have_left_the_cache_only_by_the_user`.

**Cost.** It is in hits, and was not measured.
- **An engine that downloads its model as it starts stays off the pool until it is restarted**, and warns. A pod whose cache is always empty never uses the pool, unless the model is downloaded first.
- Hosts that hold different files of one commit don't share, as when one has the whole repository and another only what the engine fetched.
- A multimodal engine leaves the pool if a file of settings is added to its commit's folder later.

**What we did not build.** Sparing a folder that was made during the start would keep first downloads, but miss a repository that is removed and downloaded again, which is a usual way to undo an edit.
Noting what the cache held before the engine began would still miss a download, an edit and its undoing within one start.

This fix, its tests and its cost have since gone: [the tensors that were loaded are what is named](../engines-loaded-tensors.md).

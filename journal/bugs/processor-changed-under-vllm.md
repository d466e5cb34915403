# vLLM saved one processor's state under another's name

**How it showed.** A tester of our fix to [the identity](identity-left-out-files.md) got wrong tokens in two ways. In one, `processor_config.json` was
replaced after vLLM's front end had read it, and before the worker began. In the other it was edited under a running engine, which read it again for a
request with new `mm_processor_kwargs`.

**The cause.** The worker names the model once, and looked only for changes since its own process began.

**The fix.** The plug-in notes when the engine's first process loads it, and the processor's files are compared with that. They are looked at again
before each load and save. After any change the engine stops using the pool.

**The test.** `test_nor_is_a_processor_that_changed_after_the_engines_first_process_began`, and
`test_a_processor_that_changes_under_an_engine_takes_it_off_the_pool` for the wiring.

**The cost.** For a multimodal model, a listing of its folder with each load and save. Not measured.

A second tester deleted the file during the start, and got wrong tokens again. So any entry that comes or goes in the folder meanwhile counts too.

**A model from the hub** was not watched, and was named by its commit alone, though users edit the files in the hub's cache. We found both by reading. Our first
fix spared the files that matched the digest that names their blob, and [that was not enough](hub-cache-was-trusted.md). The commit's folder is now named and watched like any other.

**Workers that Ray starts** do not learn when the first process began. Passing them the time would not do: that process may be on a host with another clock and other files,
as it may with `--nnodes` or remote data-parallel ranks. A multimodal model is refused in all those cases, unless it has a `model_id` or `--language-model-only`
(`test_a_processor_that_another_host_may_read_must_be_named_by_the_user`). That is the cost. The test sets vLLM's configuration, and Ray itself was not run.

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

**Not covered.** A model that is named by its place on the hub is not watched. Workers that Ray starts do not learn when the first process began.

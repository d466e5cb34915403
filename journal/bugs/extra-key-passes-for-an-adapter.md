# In SGLang, a request with no adapter can save its state as an adapter's

**How it showed.** A tester sent a request whose `extra_key` was the id of an adapter of `--lora-paths`. Another engine then loaded that state for the adapter, and gave wrong tokens, three times of three.

**The cause.** SGLang appends the adapter's id to the client's key with no separator, and the back end takes its page keys as they are. SGLang's own cache has the same flaw.

**Fix.** The back end sees each request on its way into the scheduler, and ends a client's key with `;`, which no id has. Key and id can then be told apart,
in SGLang's own cache too. Before it, three ways of confusing the two each gave 15 wrong tokens of 15.

**Test.** `test_an_adapter_that_is_retrained_at_the_same_path_or_that_an_extra_key_imitates`, in `tests/engines/test_sglang_weights.py`.

**Cost.** SGLang's KV events hash the key with its `;`. A router that hashes `extra_key` itself must add it too.

# In SGLang, a request with no adapter can save its state as an adapter's

**How it showed.** A tester sent a request whose `extra_key` was the id of an adapter of `--lora-paths`. Another engine then loaded that state for the adapter, and gave wrong tokens, three times of three.

**The cause.** SGLang appends the adapter's id to the client's key with no separator, and the back end takes its page keys as they are. SGLang's own cache has the same flaw.

**Still open.** No fix has been tried. `test_a_request_cannot_pass_its_state_off_as_an_adapters` is expected to fail. The connector sees the scheduler's messages, so it could notice such a key there.

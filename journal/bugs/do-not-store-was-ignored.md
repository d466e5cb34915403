# A request that asked not to be stored was stored

**Who found it.** A model that tried the pool as a user would.

**How it showed.** A request to vLLM 0.36 had `"kv_transfer_params": {"max_offload_tokens": 0}`, and its state was in the pool two seconds later.

**The cause.** The connector read none of a request's `kv_transfer_params`. vLLM's offloading connector obeys that one in 0.32 and 0.36, and so does its Mooncake connector in 0.36.

**The fix.** The number limits both the saves of a prefill and the one at the request's end. Loads are as before. It is read as vLLM reads it: anything but an integer from 0 up is ignored, with a warning.
Storing nothing for `"0"` or `false` would be more careful, but a request would then mean one thing to this connector and another to vLLM's beside it.

LMCache knows it only as `lmcache.max_offload_tokens`. Its chunks end up in the pool too, so our subclass of its connector takes the lower of the two.

**The tests.** `test_a_request_may_limit_what_is_saved_of_it` on the scheduler's half, `test_a_request_may_limit_what_is_stored_of_it` on real engines of both releases, and `test_neither_stores_a_request_that_asks_not_to_be` beside LMCache. All three failed before.
The tester's script, run on 0.32, finds nothing stored, and 23.6 MB without the parameter.

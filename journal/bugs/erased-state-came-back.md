# An erased user's state was saved again, or loaded

**Found by.** A tester of the engines, a model, on real processes.

**How it showed.** After the erasure had answered 200:

- vLLM saved 3 to 7 of 10 users whose clients had hung up just before.
- SGLang under `write_back` saved 3 of 3 users, 15 s and more after their last request, and another engine loaded 496 tokens of each.
- vLLM loaded 1,024 tokens from holders that had been paused during the erasure, and woke while no meta server answered.

**Cause.** A clear ends only the puts that have committed. And matches and loads passed `accept_expired`, for which removes are not promised to hold.

**Fix.** `kv/erasure.py` has both rules. Keys under `salt-` are never read with `accept_expired`. They are put with the time at which their request arrived, and the pool refuses data that is older than a clear: see [erasing-late-saves.md](../erasing-late-saves.md).

| Engine | The time |
| --- | --- |
| vLLM | The front end's `arrival_time`. A streaming session keeps that of its first turn |
| SGLang | For each page, the arrival of the last request that put it into the tree or passed through it |
| LMCache | The last lookup of that chunk. For a chunk of an answer, which nobody looks up, the last under its salt |

For SGLang I first meant to keep one time for each salt. Under `write_back`, a later request of that user would then have made all their erased pages look new. The review's rule, to save no salted page under that policy, would have been safe too, and cost those users the pool.

**Tests.** The stories `LatePuts`, `tests/cluster/kv/test_erasure.py`, `test_a_request_that_arrived_before_an_erasure_saves_nothing_after_it`, `test_erased_pages_are_not_written_back_though_their_salt_goes_on` and `test_a_salts_chunks_can_be_erased`.
The three scripts reach their cases and show no harm.

**The price.** Salted state is not matched while no meta server answers, nor loaded once the leases have ended. The rest is in the page above.

**Not covered.** LMCache's stores name no request. A late chunk of an erased answer passes if another request under the same salt was looked up after the erasure. No lookup reaches it without its prompt's chunks, but it lies in the pool. That is the marked case of `test_an_erased_requests_late_store_is_refused_though_its_salt_is_used_again`.
At first all chunks went by their salt, and its other case failed too. I found no way to pass a time from vLLM through LMCache's server, which gives its plug-ins only keys and bytes. A lookup that a paused LMCache reads only after the erasure also counts as later.

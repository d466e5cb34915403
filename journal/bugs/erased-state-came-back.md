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

## What a tester of the fix found

| Find | Cause | Outcome |
| --- | --- | --- |
| With a cut link to one meta server, 2 of 16 erased users had state again | The forwarder copies a call field by field, and lacked both new ones. A put that got no stamp went undated | It copies them, and such a put now fails. So salted state is not saved through servers of earlier releases. Story: `SoItDoesWhenAnotherServerForwardsThePut`. The script shows 0 of 16 |
| SGLang stored 4 of 4 requests that had arrived 0.5 s before the erasure, during a long step | They were dated when the scheduler read them | The front end sends its own time along. Test: `test_a_request_tells_the_scheduler_when_it_reached_the_front_end`. The script shows 0 of 4 |
| Behind LMCache, a request that was still queued in vLLM at the erasure was stored | LMCache looks up only when vLLM admits a request | Not changed. That request had not ended, and the page that I had written promised too much. It now says from when a request counts. LMCache's eager lookup might close it, but holds locks for queued requests, and there was no time to test that |
| With LMCache's `save_decode_cache`, a salted chat whose first prompt is under a chunk is not shared after a takeover | Nothing of that salt was ever looked up, so its chunk is as old as the plug-in. The fix brought this | Open. Dating it by its store, less a bound, would let a stalled LMCache store an erased prompt, so the safe rule stays. Marked test: `test_a_salted_chunk_that_nobody_looked_up_is_stored_after_a_takeover` |

# A test of the fixes to the engines' connectors

The tester was a model. It read commits 05afc5ae to 68efc38d and 4a1768fc, and ran 4a6c2c6f on two cores, with vLLM 0.32.

Run a script from the project's root, as `.venv-engines/bin/python journal/testers/engine-fixes/NAME.py`. It exits 1 for harm, 0 for none and 2 if it did not reach its case. `--control` leaves the trigger out.
The first one below needs root, for a network namespace of its own.

## Finds

The causes were read, and not confirmed by a patch. What is said of 9042ab2a was read too, except for the last.

| Script | What happens | Cause | In 9042ab2a |
| --- | --- | --- | --- |
| `forwarded_save_outlives_its_erasure` | An engine that cannot reach one meta server stores state after the erasure, though its client had hung up before | `CopyOf` in `src/meta/forwarder.cc` drops `wants_stamp` and `as_of`. A put that gets no stamp commits without a date | Yes, with no cut link |
| `lmcache_stores_a_queued_request_after_its_erasure` | A request that waits in vLLM's queue during the erasure has its whole prompt stored | Its date is LMCache's lookup, which is made when vLLM admits it | Yes, but nothing was promised |
| `sglang_dates_a_request_by_its_scheduler` | A request that arrives during another's prefill, before the erasure, is stored | Its date is `scheduler_recv_time`, and the scheduler reads only between steps | The same |
| `lmcache_saves_no_chat_that_begins_short` | With `save_decode_cache`, after a takeover, a salted chat whose first prompt is under 256 tokens lacks its first chunk | It has no lookup, so its date is the plug-in's start | No |
| `hot_prompts_index_has_one_copy` | In a full pool, a node's death costs hot prompts of a windowed model, though their state has two copies | Loads only touch the index, and a touch does not keep a spare | Worse: the prompts miss before any death |

The first three break "nothing is stored for a request that reached its engine before it began" (`docs/prompts.md`). In the second and third, the request was not ended before the erasure. The last two cost only hits.

## What held

- Wishes are obeyed or refused in 18 forms of request, and state stays under its salt. Cohere's route gave 404, and so was not tested.
- No erased state was stored or loaded while meta servers and nodes were killed, stopped and paused.
- What 9042ab2a stores loads, and it reads padded objects rightly.
- After a takeover, SGLang saves as much of a salted chat as of an unsalted one, for three kinds of model.
- A pin gives the time that a `ttl` leaves it, also beside a paused holder. vLLM's self-check passes with two requests at a time, and leaves no state.
- The earlier tester's script for coded loads beside a paused node shows no harm.

## Every run

| Script | With its trigger | With `--control` |
| --- | --- | --- |
| `forwarded_save_outlives_its_erasure` | Harm three times: 2, 1 and 2 of 16 users | None |
| `lmcache_stores_a_queued_request_after_its_erasure` | Harm twice: 3 of 3 | None |
| `sglang_dates_a_request_by_its_scheduler` | Harm twice: 4 of 4. A first form, which did not prove the arrival, had 3 of 4 | None |
| `lmcache_saves_no_chat_that_begins_short` | Harm twice: 3 of 3 | None |
| The same, before it set `save_decode_cache` | Harm once | Harm twice. The script was wrong: by default LMCache stores no answer |
| `hot_prompts_index_has_one_copy` | Harm twice: 2 and 4 of 12. On 9042ab2a it exits 2, since prompts miss before the death | None |
| `wishes_on_every_route` | None, twice. The first run lacked `--enable-scale-out`, and so five forms | Not run |
| `erasures_under_faults` | None, twice: 217 and 498 erasures, 24 faults | None, twice: 1,125 and 755. The first pair of runs miscounted hits |
| `two_releases_share_state` | None, in 8,250 loads by each release | Not run |
| `sglang_still_saves_salted_state` | None, once each for `llama`, `gemma3-tied` and `qwen3-next-least` | Not run |
| `pins_give_their_time`, `self_check_cleans_up` | None, once each | Not run |

## Leads

- A dated put also goes undated if its owner is of 9042ab2a, which gives no stamp.
- By default, a chat behind LMCache whose first answer fills the first chunk never gets that chunk into the pool. No put is refused, so the cause may be LMCache's own.
- Ages are stretched by a tenth. So a chunk that is dated by the plug-in's start should be refused with no takeover, once LMCache has run ten times as long as the pool had before it.
- The first objects of a chain, which loads skip and only touch, should lose their spares as the index does.
- Not run: data-parallel ranks and `unmarked_keys`, SGLang's streaming sessions, `write_back` and self-check, hits from disks, vLLM 0.36, and pooling routes and forms.

# Behind LMCache, a reset or a pause of running requests often failed

**Who found it.** A tester of the clients, a model, as a lead.

**How it showed.** Beside six clients, for 25 s, so many calls gave HTTP 500:

| | `/reset_prefix_cache?reset_running_requests=true` | `/pause?mode=keep&clear_cache=true` |
| --- | --- | --- |
| vLLM 0.32 and LMCache, without Rangewell | 13 of 35 | 7 of 35 |
| With Rangewell | 21 of 35 | 17 of 35 |
| After the fix | 0 of 36 | 0 of 36 |

**Cause.** vLLM fails if any page is still held after it has preempted all that run. LMCache leaves pages with ended requests until they are stored, and with waiting ones that it has loaded.
So the flaw is not Rangewell's alone. But our subclass also [holds the pages of each copy](lmcache-paused-server.md).

**Fix.** The subclass now does [what Rangewell's own connector does](reset-fails-beside-saves.md), with the same code. Stores let go of their pages for the length of a reset. A pause waits for loads, and a reset beside one answers `{"success": false}`.

**The first attempt hung the engine,** with six requests waiting and every page free. vLLM keeps its reservation for a request that has lost its load. If that request had ever been preempted, LMCache looked it up again,
which sent it behind another that was waiting for those very pages. It is now computed at once. By reading, a failed load could do the same before.

**Not tried.** LMCache's lazy offload, which holds pages in a way of its own.

**Tests.** `test_requests_are_reset_and_paused_beside_the_transfers_of_both`, on a real engine, and `test_a_request_that_has_lost_its_load_waits_for_no_second_lookup`.

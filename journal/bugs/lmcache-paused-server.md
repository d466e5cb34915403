# A paused LMCache server stored pages that had gone to another tenant

**Who found it.** A tester of the clients, a model.

**How it showed.** In the transfer mode `lmcache_driven`, the default on a GPU, LMCache's server was paused for 22 s during tenant A's prefill, and the engine then served tenant B. 19 of A's 23 chunks in the pool were not A's state, and another engine gave wrong tokens.

**Cause.** The server copies the engine's pages when it gets to a store. When its heartbeats fail, LMCache reports every transfer as ended, and vLLM uses the pages again. By reading, a late load could likewise write to another request's pages.

**Fix.** Each worker reports the pages of the transfers that the server has not really answered, and the scheduler holds a reference to those. A dead server never answers, so they are let go when its port refuses connections,
or when it has answered heartbeats, and not them, for LMCache's `mq_timeout`. That last rule is for a quick restart. It would be wrong for a server whose copies alone stall for so long, 300 s by default.

| Option | Why not |
| --- | --- |
| Share keys only in the mode `engine_driven` | By reading, on a GPU its thread also copies after a call to the server |
| Keep the request from ending | A preemption frees its pages anyway |
| Make the engine wait for each store | It would stand still with the server |

**Tests.** `tests/engines/test_lmcache_pages.py`, with a stand-in for the server. The tester's script no longer ends, since it waits for B during the pause, and B needs nearly every page. A copy that waits at most 25 s for B had 0 wrong chunks of 23, and right tokens.
With the server killed in place of woken, B ended 3 s later.

**Cost.** A request that needs the held pages waits for as long as the server is paused.

# A dead or paused pool stalled its engines

**How it showed.** In a review of `d553a18`, vLLM stalled for 9 s at a time. SGLang's lookups waited for one another's timeouts, and its saves held
memory for over 40 s.

**Cause.** Every call got its whole timeout, however many had just failed. A finished request's pages are held while its save tries, and
only the number of saves was limited.

**Fix.**
- `kv/link.py` has a circuit breaker each for matches, loads and saves. Once a call runs out of time, those of its kind are suspended until
  the pool answers a probe. Matches still get 2 ms, for the objects that their client knows.
- A save begins only if the pool answers a lookup within `match_timeout`.
- vLLM's saves hold at most half of its pages, unless there is only one.

Pages still go back only when the save has ended or has copied them, so none can commit what is written there later.

**Tests.** `tests/cluster/test_kv_link.py`, which also overwrites the pages of a save that gave up, and
`test_saves_that_are_stuck_leave_the_engine_half_of_its_pages`. In the review's scripts, vLLM's requests took 0.20 to 0.35 s with the pool killed.
SGLang's burst of 32 took 1.58 s with the pool down and 1.56 s with it up. The engines' tests now wait, after a fault, until the
connectors have resumed.

**Cost.** One more lookup for each save. One timeout costs at least half a second of that kind of call. Saves are dropped during a meta
server's takeover, and when more than half of vLLM's cache finishes at once. The hits that this loses were not measured.

**The bound did not quite hold.** A later reading found that it counted only the pages that the newest request still owned, and not those of its windows and recurrent
states, which the save takes from vLLM's cache. They are counted now (`test_the_pages_that_they_take_from_vllms_cache_count_too`).

**What is left.** Saves that were under way when the pool fell silent keep their pages for up to `save_timeout`. So do those that begin before a meta
server has noticed that the nodes are silent, which took 4.3 s in one trial. A vLLM request that needs over half of the cache can wait for them, once.

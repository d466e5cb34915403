# Behind LMCache, a client that left during a load ended the engine

**Who found it.** A tester of the clients, a model.

**How it showed.** Three clients asked for prefixes that LMCache had, and hung up within 0.1 s. vLLM died of an assertion.

**Cause.** vLLM frees the pages of such a request when its load ends. LMCache also reports every ended request as stored, which frees them again. If that report comes first, the load goes on writing to pages that may by then be another request's.
The flaw is LMCache's, but it is in a set-up that we document, and could have put wrong state in the pool.

**Fix.** Our subclass drops the report of the store for a request that ended while its load was under way. The scheduler decides that, since a worker can't know whether its report or the abort came first.

**Test.** `test_a_request_that_ends_near_its_load_is_freed_once_and_after_that_load`, for each order of the three events. The tester's script ran 1,051 requests without harm.

**Cost.** None.

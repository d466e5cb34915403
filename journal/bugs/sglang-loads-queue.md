# With slow nodes, SGLang's requests wait many times `load_timeout`

**How it showed.** A tester limited the nodes to 8 Mbit/s, and sent 12 requests at once under `wait_complete`. The last waited 16 s, where `load_timeout` was 2 s and computing them all took 0.8 s.

**The cause.** SGLang runs one load at a time, and the back end starts each one's clock only when it is called. Loads that each end in time never trip the breaker.

**Fix.** A request has one deadline, which runs from its match and covers all its batches and kinds of state. A load that reaches the head of the queue after that fails at once, and leaves the breaker alone.

**Test.** `test_a_load_that_has_queued_for_all_of_its_time_is_computed` holds a load in SGLang's queue. The run at 8 Mbit/s was not repeated.

# With slow nodes, SGLang's requests wait many times `load_timeout`

**How it showed.** A tester limited the nodes to 8 Mbit/s, and sent 12 requests at once under `wait_complete`. The last waited 16 s, where `load_timeout` was 2 s and computing them all took 0.8 s.

**The cause.** SGLang runs one load at a time, and the back end starts each one's clock only when it is called. Loads that each end in time never trip the breaker.

**Still open.** No fix has been tried, and there is no test. A load's clock could start at its match.

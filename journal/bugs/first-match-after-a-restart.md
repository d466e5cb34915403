# An engine's first match after the pool came back could miss

`test_requests_succeed_while_the_pool_is_down_and_hit_again_when_it_is_back` missed once in CI, on a busy machine. The engines' logs were not kept.

A lookup with `fail_fast` gives only 20 ms to servers that have left every call unanswered for 0.5 s. A refused connection began that time too, and only an answer ended it.
So a client that had asked once while the port was closed gave a healthy server 20 ms to connect, greet and answer, however much later.
With the server held up for 0.1 s, such a stat said *unavailable* after 30 ms. The documents promise 0.5 s, once.

Now a server gets the short time only after a call to it has really run out of time. The engine's test is unchanged.
`test_a_match_waits_for_a_meta_server_whose_port_was_closed_when_it_last_asked` failed before the fix.

My first guesses were the engine's circuit breaker, which a refusal does not trip, and a pause between dials, which does not exist.

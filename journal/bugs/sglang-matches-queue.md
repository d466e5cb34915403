# With a slow meta server, SGLang's requests waited for each other's matches

**Found by.** A tester of the connectors, a model.

**How it showed.** With a meta server that answered in 0.1 s, and `wait_complete`, a burst of 48 new prompts took 7.8 s and not 3.3 s. The last waited 4.5 s for a miss, where `match_timeout` was 0.25 s.

**Cause.** SGLang runs one match at a time, and each one's clock began only with its own call. So none ran out of time, and the breaker never tripped. Loads had the same mistake (`sglang-loads-queue.md`).

**Fix.** The deadline runs from when SGLang queued the match (`sglang/matches.py`). One that reaches the head of the queue after that is a miss at once. The tester's burst then took 1.9 s, against 1.8 s with a healthy pool.

**The price.** A burst whose matches take more than `match_timeout` in all loses its last hits, even if the pool is healthy. The match that is cut short also suspends matches for half a second.
That was the reason to hesitate, so it was measured, on a CPU with the default timeouts: bursts of 48 and of 128 prompts of 320 tokens kept every hit, as they did before. It was not measured on a GPU, or with long prompts.

**Test.** `test_a_match_that_has_queued_for_all_of_its_time_is_a_miss` failed before.

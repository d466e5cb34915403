# With a slow meta server, SGLang's requests waited for each other's matches (open)

**Found by.** A tester of the connectors, a model.

**How it showed.** With a meta server that answered in 0.1 s, and `wait_complete`, a burst of 48 new prompts took 7.8 s and not 3.3 s. The last waited 4.5 s for a miss, where `match_timeout` was 0.25 s.

**Cause.** SGLang runs one match at a time, and each one's clock began only with its own call. So none ran out of time, and the breaker never tripped. Loads had the same mistake (`sglang-loads-queue.md`).

**The fix that was undone,** `116883bf`. The deadline ran from when SGLang queued the match. One that reached the head of the queue after that was a miss at once. The tester's burst then took 1.9 s, against 1.8 s with a healthy pool.

**The price.** A burst whose matches take more than `match_timeout` in all loses its last hits, even if the pool is healthy. The match that is cut short also suspends matches for half a second.
That was the reason to hesitate, so it was measured, on a CPU with the default timeouts: bursts of 48 and of 128 prompts of 320 tokens kept every hit, as they did before. It was not measured on a GPU, or with long prompts.

**Why it was undone.** A tester of the fix, a model, sent 400 stored prompts at once, on two cores. Only 150 to 248 were loaded, against all 400 before, with a healthy pool and also under SGLang's default policy.
The old bug needs a slow server and another policy, and so is the milder. The tester proposed to charge a match only for the slow ones ahead of it. That was not tried.

**Test.** `test_a_request_does_not_wait_for_the_slow_matches_of_all_those_ahead` is expected to fail.

# A burst of prompts lost half of its hits in a healthy pool

**Found by.** A tester of the latest fixes, a model. It came with [the fix of queued matches](sglang-matches-queue.md).

**How it showed.** Of 400 prompts that the pool held, sent to SGLang at once on two cores, 154 to 248 were loaded, in 10 to 19 s. Before that fix all were, in 5 to 7 s.

**Cause.** `match_timeout` ran from when a match was queued, so quick matches used up each other's time. The one that began with almost none left also tripped the breaker.

**Fix.** That fix is undone, since this bug needs no fault, and the old one only delays requests while a meta server is slow. The same bursts now load 400 of 400, three times of three, in 5.6 to 7.6 s. Saves still count their time in the queue.

**Not tried.** Charging a match only for the slow matches ahead of it, such as those of over a tenth of `match_timeout`. On a busy host a healthy match may take that long too, and there was no time to measure it.

**The price.** The old bug is open again, with an expected failure in `tests/engines/sglang_backend/test_slow_matches.py`.

**Test.** `test_a_match_that_has_queued_long_still_hits_in_a_healthy_pool`. It replaces the earlier fix's test, which held a match back in a healthy pool and so demanded this very loss.

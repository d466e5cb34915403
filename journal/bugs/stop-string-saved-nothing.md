# A vLLM request that ended on a stop string saved nothing

**How it showed.** In a review of `d553a18`, three of three such requests left nothing for the next one to load.

**Cause.** vLLM finds stop strings in its front end, which then aborts the request. The connector saves no aborted request, since its pages
may be in mid-load.

**Fix.** An aborted request is saved if it has stop strings, has given a token and was never preempted. Then no load is under way.

**Test.** `test_a_request_that_ends_on_a_stop_string_is_saved`.

**Cost.** The engine's core can't tell the two apart, so such a request is saved when its client goes away, too. One that was preempted
still saves nothing.

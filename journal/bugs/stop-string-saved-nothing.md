# A vLLM request that ended on a stop string saved nothing

**How it showed.** In a review of `d553a18`, three of three such requests left nothing for the next one to load.

**Cause.** vLLM finds stop strings in its front end, which then aborts the request. The connector saves no aborted request, since its pages
may be in mid-load.

**Fix.** An aborted request is saved if it has stop strings, has given a token and has run since it was last preempted. Then no load is under way.

**Test.** `test_a_request_that_ends_on_a_stop_string_is_saved`.

**Cost.** The engine's core can't tell the two apart, so such a request is saved when its client goes away, too.

**What went wrong.** The first fix left out every request that had ever been preempted. On vLLM 0.32, one that a pause preempted and that then ended on a stop
string saved nothing, and now saves 896 tokens, which give the right answer. The test is `test_a_preempted_request_that_ends_on_a_stop_string_is_saved_once_it_has_run_again`.
One that is still waiting to be resumed has no pages to save.

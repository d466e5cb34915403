# An answer of one token showed its stop token

**Who found it.** A tester of the engines, a model.

**How it showed.** With `max_tokens: 1`, a stop token was in the answer's text. Without the connector the text is empty.

**Cause.** The token was sent at once, and the reason for the end only after the save. vLLM's front end leaves a stop token out only if both come together.

**Fix.** The whole output waits. Holding only those that stopped would have left another gap, which we read and did not run: on a stop string the front end ends the answer by itself, before the save.
0.36 packs the log-probabilities of a step's outputs into one array, so the held rows are taken out of one and put into another.

**Test.** `test_an_answer_that_waits_for_its_save_is_like_one_that_does_not`, on both releases. The tester's script gave 5 right answers of 5 on each.

**Cost.** A client that streams a one-token answer gets the token only after the save, or `handoff_timeout`.

# LMCache stored pages that had left a sliding window

**Who found it.** A tester of the fixes, a model.

**How it showed.** With Gemma-3, a chat's next turn hit vLLM's own cache while LMCache's lookup found nothing. Shorter prompts then got wrong tokens from the pool: 3 of 9, and 9 of 9 in the mode `lmcache_driven`.

**Cause.** LMCache stored from token 0, where the window's table has vLLM's null page. It skips a chunk only if all of its pages are null. Our [rule on origins](../engines-origins.md) had limited where a store ends, and not where it begins.

**Fix.** A request stores nothing more once a window has left behind the first token that LMCache has yet to store.

A recurrent layer has null pages in every long step. By reading, LMCache skips those only with its server's `--separate-object-groups`, which is off by default and which the engine does not know. So such models stay out of the pool.

**Tests.** `test_no_store_begins_at_a_page_that_has_left_its_window` and `test_one_with_recurrent_layers_stays_out_of_the_pool`. The tester's script gave 9 right answers of 9 in each mode.

**Cost.** Those requests fill no hole in the pool. Recurrent models behind LMCache get nothing from it, even where the server is set up rightly.

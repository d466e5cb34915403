# A hit killed an embedding server

**How it showed.** In a review of `d553a18`, the second request with the same prefix ended a vLLM engine that used MEAN pooling.

**Cause.** Such pooling needs every token's output, so vLLM turns its own prefix cache off. The connector loaded all the same.

**Fix.** The connector refuses any model for which vLLM has no prefix cache, since it could never load anything there.

**Test.** A case of `test_what_is_unsupported_is_refused_in_our_words`.

**Cost.** That takes in models with no attention at all, which had never been tried.

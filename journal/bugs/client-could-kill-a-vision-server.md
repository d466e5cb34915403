# Any client could kill a vision model's server

**How it showed.** A review of `d553a18` sent vLLM one chat request that named an image's embeddings and left them out. The engine died.
Without the connector the request gets status 400.

**Cause.** vLLM takes any connector that loads for the far end of a prefill engine. It turns on `enable_mm_embeds`, and lets tensors be missing.

**Fix.** The package's entry point has vLLM decide that as if there were no connector, where only ours loads (`vllm/embeddings.py`).
If the entry point has been turned off, a multimodal model is refused. Refusing them all would have shut out models such as Gemma-3.

**Test.** `test_clients_may_send_embeddings_only_as_they_could_without_the_connector`. In the review's script the request now gets 400.

**Cost.** The connector wraps one more private method of vLLM's.

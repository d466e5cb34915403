# One user got another's answer by reusing an image's uuid on another engine

**How it showed.** At `a42bcae`, on vLLM 0.32, two users sent different pictures as `image-1` to two engines. All 16 of the second one's tokens were the
first one's. A user who sent no uuid got 16 wrong tokens too, once somebody had used her picture's hash as the uuid of another.

**Cause.** We took vLLM's block hashes as they came, and they hold an item's name, which a client may choose. The manual asked clients to keep names unique.

**Fix.** The engine's core renames each item by a digest of its processed tensors, before it hashes any block (`vllm/media.py`). An item whose tensors
it lacks gets a name of another form, and the pool is used only up to it. That also removed the refusal of engines that merely number their images.

**What would not have done.** These came from reading vLLM, and were not built.

- Trusting 0.36's tag `content:`. A uuid gets that tag too, as soon as the request has `mm_processor_kwargs`, which a server may allow.
- A tag of our own in the front end. `/inference/v1/generate` takes finished hashes from the client.
- Adding the digest only to our keys. The engine's own caches would still give a request another picture's state, which we would save under the right name.

**Cost.** One digest of an item's tensors, on the thread that receives requests, kept for as long as vLLM caches the item. A router that
expects its own uuid in KV events finds our name there. vLLM's cache of processed images still goes by the uuid within one engine, as it does without us.

**Test.** `tests/engines/test_vllm_media.py`, on both releases.

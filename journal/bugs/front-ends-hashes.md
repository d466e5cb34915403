# A front end's hashes kept a client's name for an image

**Who found it.** A tester of the engines, a model, by reading. It was not shown on a real engine: the Python front end that the tests use sends no hashes.

**Cause.** The connector renames each image by its tensors before the engine hashes the prompt. vLLM 0.36 also accepts hashes from its front end, which cover the old name, and that may be a client's `uuid`. Two images could then share state.

**Fix.** The engine hashes any prompt with media itself.

**Test.** `test_a_front_ends_hashes_are_dropped_if_they_cover_the_old_name_of_an_image`.

**Cost.** Such prompts are hashed twice.

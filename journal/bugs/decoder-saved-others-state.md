# A decoder saved a prefill engine's state under its own identity

**Who found it.** A tester of the engines, a model.

**How it showed.** Beside NIXL, in the middle of a rollout, the prefill engine had new weights and the decoder old ones. From then on, engines with the old weights gave wrong tokens for that prefix, in 3 requests of 3.

**Cause.** The decoder saved every block below `num_computed_tokens`, whoever had supplied it.

**Fix.** [Only state of known origin is saved](../engines-origins.md). That also rules out later hits on those pages in the decoder's own cache, and all that is computed on top of them.

**Tests.** `test_what_another_connector_supplied_is_not_saved_nor_is_anything_on_top_of_it`, and the test with the real NIXL, whose decoder must save nothing. The tester's script gave right tokens 3 times of 3.

**Cost.** A decoder behind NIXL saves no answers.

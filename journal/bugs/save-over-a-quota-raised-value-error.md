# A save that exceeded a quota raised `ValueError`

**Who found it.** A tester of the connectors, a model.

**How it showed.** With a quota of 8 MiB, the transformers example generated its answer, and then died of a `ValueError` before printing it. The manual says that `save` raises `rangewell.Error`.

**The cause.** `PrefixCache` passed on the pool's refusal of an oversized object, which is bad input to `put`.

**The fix.** That refusal is now both kinds of error, so a program that catches either works. Such a prompt is still not saved.

**The test.** `test_a_save_that_exceeds_a_quota_raises_the_documented_error` failed before.

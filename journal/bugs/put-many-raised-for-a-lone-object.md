# `put_many` raised for an oversized object only when it was alone

**Who found it.** A tester, a model.

**How it showed.** An object too large for any node had a `ValueError` as its outcome beside others, and raised it by itself.

**The cause.** The binding took a call whose outcomes were all *invalid* for a malformed one.

**The fix.** It raises only if the client found an item malformed. The pool's refusals stay in place, including that of more `replicas` than it has nodes.

**The test.** `test_an_oversized_object_has_an_outcome_even_with_no_other`, which failed before.

# An engine never used a pool whose name was slow to resolve

**Who found it.** A tester of the clients, a model.

**How it showed.** The name server answered after 0.3 s. vLLM had 0 hits of 8, saved nothing, and warned that the pool did not answer.

**Cause.** Every attempt to connect had only `match_timeout`, 0.25 s, and began from nothing. SGLang and LMCache share that code.

**Fix.** When such an attempt fails, one more is made on a thread of its own, with 30 s. Whichever connects first is used, and the other is closed. No call waits for that thread, and nor does `close`.
The tester's script now has 7 hits of 8: the first request comes before the connection.

| Option | Why not |
| --- | --- |
| Only the thread connects, and calls wait for it | A call's warning could not say why it failed until the 30 s were over |
| Give the breaker's probe more time | LMCache and the KV events use no breaker, and `close` would wait for the probe's lock |

**Cost.** A second client dials while the pool has never been up, and for up to 30 s after `close`.

**Tests.** `test_a_pool_is_reached_though_its_name_takes_longer_than_any_call_waits` and `test_nothing_waits_for_such_a_connection_and_one_that_comes_too_late_is_closed`.

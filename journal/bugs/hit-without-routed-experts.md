# A hit would end a vLLM server that returns routed experts

**How it showed.** We checked whether a hit gives such a server a wrong answer. vLLM refuses `--enable-return-routed-experts` on a CPU in both releases, so no
server was run. We drove 0.32's own `AuxOutputWorkerConnector` by hand instead. A prompt that was computed gave its rows. One that began at token 32, as after a hit, raised
`BlockObjectStoreError` from the code that ends the worker's step. So there is no wrong answer, but by reading the engine ends. By reading, 0.36 drops such a hit itself.

**Cause.** vLLM keeps each block's experts in a store beside its own prefix cache. The pool has only the attention state.

**Fix.** The connector refuses that flag at the start, in both releases, since it can't be tested in either.

**Test.** `test_so_is_returning_routed_experts`.

**Cost.** Such a server can't use the pool.

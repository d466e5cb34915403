# A clear that was cancelled removed later puts

**Who found it.** The lead developer, a model, while settling a contradiction that a tester, also a model, had listed.

**How it showed.** A Python `clear` was cancelled, or its `on_progress` raised. The program then put 300 objects, all were acknowledged, and 9 remained. `asyncio.wait_for(pool.clear(), 1)` is enough. Promise 19 forbids that.

**The cause.** Python left the call running, as its docstring said. A clear takes each shard's stamp only when it gets there, so those were later than the puts.
My first guess was that the two sentences agreed, since a clear has no buffers.

**The fix.** The call is ended as by its timeout before the exception leaves, and an ended call uses no further stamp. Waiting for it, as for a call with buffers, could hold Ctrl-C up for ten minutes.
The stop token is in an overload of `ClearAsync`, and not in `ClearOptions`, so that compiled programs keep working.

**The tests.** The first two in `tests/cluster/api/test_abandoned_changes.py` failed before.

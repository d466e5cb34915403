# The binding could crash or hang the interpreter

A review of `d553a18` found three ways.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Python aborted when memory ran out while a large read was planned | `bad_alloc` left `WithoutGil` without taking the GIL back | It always takes it back. A call that the library lets go of with no outcome has ended, so nothing waits for it, and the caller gets `MemoryError` |
| Two threads' first failures deadlocked under an import hook | The errors' module was imported in a static's initialiser, for which the second thread waited with the GIL | It is imported with the binding |
| A read into an array of objects crashed, and a put stored pointers | No buffer's format was looked at | Such buffers are refused |

**Test.** `tests/cluster/test_binding.py`, whose tests of all three fail without the fix.

**Cost.** One more allocation for each call, and a buffer's format is asked for. Not measured.

Memory that runs out on the library's own threads is outside this fix.

# Ctrl-C at any bytecode, and arrays that outlive their view

**The problem.** Two promises of the Python package rested on Python code running at the right moment. A `finally` waited for a call before
it raised, but Ctrl-C could come between the call's start and the `try`. And a view ended when Python collected its object, whatever arrays had been made from it.

**The choice.** Both lifetimes are now held by native objects. Each method runs inside a `Scope` (`python/native/scope.h`), which learns of a call in
the same native step that starts it, and whose exit waits for it. Each buffer of a view is exported by an object that shares the ownership of the view.

**The figure.** Of 1,500 reads that a timer interrupted, 34 went on writing to the buffer at `1739568`, and now none does. Of a MiB under an array
whose view had been collected, every byte changed, and now none does.

## Interrupts

More `try` blocks only move the gap, since a second Ctrl-C can land in the handler. A `Call`'s destructor already waited, but it ran too late:
the traceback keeps the frame, and the frame's variables keep the call. So the `Scope` is never put in a variable.

The test raises `KeyboardInterrupt` from a trace function before the first bytecode of a call, then before the second, and so on to the end. That includes
places where CPython 3.11 never looks for a signal. At `1739568` it failed for reads, puts, `put_many` and device transfers, blocking and under asyncio.

A call still cannot be cancelled, so Ctrl-C takes effect when the call ends, and under asyncio it blocks the event loop until then. A task's
cancellation and ordinary exceptions wait without blocking it, as before.

A blocking read of 4 KiB took a median of 153-182 µs before and 158-177 µs after, in four turns each, so the scope's cost was not visible.

## Views

`release()` could raise while buffers exist, as `mmap.close` does. But a loop's variable outlives its `with` block, so nearly every use of `buffers()` would
raise. Instead the pages stay until the last buffer has gone. A `Span` is only an address, and follows `release()`: otherwise that same variable would keep every view.
A `Mapping` is meant to outlive its views, so it no longer offers its bytes as a buffer.

Repeat it with `.venv/bin/pytest tests/cluster/test_interrupts.py tests/cluster/test_shared_memory.py`.

"""The asyncio API. Calls in flight cost no Python threads, but large arguments are taken in on one."""

import asyncio
import contextlib
import itertools
import os
import threading
import weakref
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable
from concurrent.futures import Future
from typing import Any, Concatenate

from rangewell import _device, _keeping, _native, _operations
from rangewell._operations import LargeStart, Operation, P, Start, T, Wait
from rangewell._pool import Pool, connect
from rangewell._types import Key


def _on_own_thread(function: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> "asyncio.Future[T]":
    """In an executor a call might wait past its deadline, and would hold up the exit though cancelled."""
    future: Future[T] = Future()
    future.set_running_or_notify_cancel()

    def run() -> None:
        try:
            future.set_result(function(*args, **kwargs))
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return asyncio.wrap_future(future)


async def connect_async(
    address: str | None = None,
    namespace: str = "default",
    *,
    threads: int = 0,
    timeout: float = 5.0,
    token: str | None = None,
    token_file: str | os.PathLike[str] | None = None,
    tls_ca_file: str | os.PathLike[str] | None = None,
) -> "AsyncPool":
    """`connect`, for asyncio: `async with await rangewell.connect_async() as pool: ...`"""
    return AsyncPool(
        await _on_own_thread(
            connect,
            address,
            namespace,
            threads=threads,
            timeout=timeout,
            token=token,
            token_file=token_file,
            tls_ca_file=tls_ca_file,
        )
    )


def _awaitable(start: Start[P, T]) -> Callable[Concatenate["AsyncPool", P], Coroutine[Any, Any, T]]:
    async def method(self: "AsyncPool", /, *args: P.args, **kwargs: P.kwargs) -> T:
        with _native.Scope(self._pool._connection) as caller:
            return await _run(start(caller, *args, **kwargs))

    _operations.document(method, start)
    return method


class AsyncPool:
    """The methods of `Pool` as coroutines, on that pool's connections and cache, for any event loop.

    Cancelling a call that uses the caller's buffers takes effect only when the call has ended, so that they
    are safe to reuse. Ctrl-C waits for that too, and blocks the event loop meanwhile. To bound a wait, give
    the call a `timeout`. Any other change ends at once when it is cancelled, as if it had timed out.
    `on_progress` runs on the event loop.
    """

    def __init__(self, pool: Pool) -> None:
        self._pool = pool

    async def __aenter__(self) -> "AsyncPool":
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def close(self) -> None:
        await _on_own_thread(self._pool.close)

    put = _awaitable(_operations.put)
    put_many = _awaitable(_operations.put_many)
    read = _awaitable(_operations.read)
    read_many = _awaitable(_operations.read_many)
    view = _awaitable(_operations.view)
    stat = _awaitable(_operations.stat)
    stat_many = _awaitable(_operations.stat_many)
    stat_each = _awaitable(_operations.stat_each)
    remove = _awaitable(_operations.remove)
    contains = _awaitable(_operations.contains)
    clear = _awaitable(_operations.clear)
    explain = _awaitable(_keeping.explain)
    explain_many = _awaitable(_keeping.explain_many)
    pin = _awaitable(_keeping.pin)
    prefetch = _awaitable(_keeping.prefetch)
    resize = _awaitable(_keeping.resize)
    drain = _awaitable(_operations.drain)
    cancel_drain = _awaitable(_operations.cancel_drain)
    set_quota = _awaitable(_operations.set_quota)
    _list_keys = _awaitable(_operations.list_keys)

    def __contains__(self, key: Key) -> bool:
        raise TypeError("`in` would block the event loop: write `await pool.contains(key)`")

    async def keys(self, prefix: Key = "", timeout: float = 30.0) -> AsyncIterator[Key]:
        """`Pool.keys`, for `async for`."""
        cursor = b""
        while True:
            page, cursor = await self._list_keys(prefix, cursor, timeout)
            for key in page:
                yield key
            if not cursor:
                return

    def touch(self, chain: Iterable[Key]) -> None:
        self._pool.touch(chain)

    async def quota(self, namespace: str, *, timeout: float = 15.0) -> int | None:
        return await _on_own_thread(lambda: self._pool.quota(namespace, timeout=timeout))

    async def status(self, timeout: float = 2.0) -> dict[str, Any]:
        return await _on_own_thread(self._pool.status, timeout)

    def counters(self) -> dict[str, int]:
        return self._pool.counters()


class _Switchboard:
    """Wakes the tasks of one event loop when their calls have news."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._bell = _native.Bell()
        self._tickets = itertools.count()
        # Holding a call until it ends keeps its destructor, which would wait for that, off the event loop.
        self._calls: dict[int, tuple[_native.Call[Any], asyncio.Event]] = {}
        loop.add_reader(self._bell.fileno(), self._on_ring)

    def watch(self, call: "_native.Call[Any]") -> asyncio.Event:
        ticket, news = next(self._tickets), asyncio.Event()
        self._calls[ticket] = (call, news)
        call.ring_on_news(self._bell, ticket)
        return news

    def _on_ring(self) -> None:
        for ticket in self._bell.take():
            if ticket in self._calls:
                call, news = self._calls[ticket]
                news.set()
                if call.done:
                    del self._calls[ticket]


# Weak both ways: a switchboard lives through its loop's reader, and so ends when the loop is closed.
_switchboards: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, weakref.ref[_Switchboard]]
_switchboards = weakref.WeakKeyDictionary()


def _switchboard() -> _Switchboard:
    loop = asyncio.get_running_loop()
    switchboard = _switchboards[loop]() if loop in _switchboards else None
    if switchboard is None:
        switchboard = _Switchboard(loop)
        _switchboards[loop] = weakref.ref(switchboard)
    return switchboard


async def _finish(wait: Wait) -> None:
    if wait.call.refused:  # That must not wait for the event loop's other tasks.
        return
    news = _switchboard().watch(wait.call)
    try:
        ended = False
        while not ended:
            await news.wait()
            news.clear()
            ended = wait.call.done
            wait.report_progress()
    except (asyncio.CancelledError, Exception):
        # The call's scope would wait for it in any case, but would block the event loop.
        while wait.uses_callers_memory and not wait.call.done:
            news.clear()
            with contextlib.suppress(asyncio.CancelledError):  # The first one is raised below.
                await news.wait()
        raise


async def _start_aside(start: LargeStart) -> None:
    started = _on_own_thread(_device.with_current_streams(start.run))
    try:
        await asyncio.shield(started)
    except asyncio.CancelledError:
        while not started.done():
            with contextlib.suppress(asyncio.CancelledError):  # The first one is raised below.
                await asyncio.wait([started])
        if started.exception() is None and start.call is not None:
            await _finish(Wait(start.call, uses_callers_memory=True))
        raise


async def _run(operation: Operation[T]) -> T:
    try:
        while True:
            try:
                wait = next(operation)
            except StopIteration as end:
                return end.value  # type: ignore[no-any-return]
            await (_start_aside(wait) if isinstance(wait, LargeStart) else _finish(wait))
    except BaseException:
        operation.close()
        raise

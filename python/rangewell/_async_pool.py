"""The asyncio API. Calls in flight cost no Python threads."""

import asyncio
import contextlib
import itertools
import os
import weakref
from collections.abc import Callable, Iterable
from typing import Any

from rangewell import _native, _operations
from rangewell._errors import Error
from rangewell._operations import Operation, T, Wait
from rangewell._pool import Pool, connect
from rangewell._types import Buffers, Key, ObjectInfo, ObjectRead, Ranges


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
        await asyncio.to_thread(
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


class AsyncPool:
    """The methods of `Pool` as coroutines, on that pool's connections and cache, for any event loop.

    Cancelling a call that uses the caller's buffers takes effect only when the call has ended, so that they
    are safe to reuse. To bound a wait, give the call a `timeout`. `on_progress` runs on the event loop.
    """

    def __init__(self, pool: Pool) -> None:
        self._pool = pool
        self._client = pool._client

    async def __aenter__(self) -> "AsyncPool":
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def close(self) -> None:
        await asyncio.to_thread(self._pool.close)

    async def put(
        self,
        key: Key,
        data: Buffers,
        timeout: float = 30.0,
        *,
        replicas: int | None = None,
        attributes: bytes = b"",
        on_progress: Callable[[int], object] | None = None,
    ) -> bool:
        return await _run(
            _operations.put(self._client, key, data, timeout, replicas, attributes, on_progress)
        )

    async def read(
        self,
        key: Key,
        ranges: Ranges | None = None,
        *,
        into: Buffers | None = None,
        timeout: float = 5.0,
        version: str | None = None,
        accept_expired: bool = False,
        on_progress: Callable[[int], object] | None = None,
    ) -> Buffers:
        return await _run(
            _operations.read(self._client, key, ranges, into, timeout, version, accept_expired, on_progress)
        )

    async def read_many(
        self,
        objects: Iterable[ObjectRead],
        *,
        timeout: float = 5.0,
        accept_expired: bool = False,
        on_progress: Callable[[int, int], object] | None = None,
    ) -> list[Buffers]:
        return await _run(_operations.read_many(self._client, objects, timeout, accept_expired, on_progress))

    async def stat(
        self, key: Key, timeout: float = 5.0, *, cached: bool = False, accept_expired: bool = False
    ) -> ObjectInfo:
        return await _run(_operations.stat(self._client, key, timeout, cached, accept_expired))

    async def stat_many(
        self, keys: Iterable[Key], timeout: float = 5.0, *, cached: bool = False, accept_expired: bool = False
    ) -> list[ObjectInfo | None]:
        return await _run(_operations.stat_many(self._client, keys, timeout, cached, accept_expired))

    async def stat_each(
        self, keys: Iterable[Key], timeout: float = 5.0, *, cached: bool = False, accept_expired: bool = False
    ) -> list[ObjectInfo | Error]:
        return await _run(_operations.stat_each(self._client, keys, timeout, cached, accept_expired))

    async def remove(self, key: Key, timeout: float = 15.0) -> bool:
        return await _run(_operations.remove(self._client, key, timeout))

    async def drain(self, node: str, timeout: float = 3600.0) -> None:
        await asyncio.to_thread(self._pool.drain, node, timeout)

    async def cancel_drain(self, node: str, timeout: float = 15.0) -> None:
        await asyncio.to_thread(self._pool.cancel_drain, node, timeout)

    async def status(self, timeout: float = 2.0) -> dict[str, Any]:
        return await asyncio.to_thread(self._pool.status, timeout)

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
    news = _switchboard().watch(wait.call)
    try:
        ended = False
        while not ended:
            await news.wait()
            news.clear()
            ended = wait.call.done
            wait.report_progress()
    except (asyncio.CancelledError, Exception):
        while wait.uses_callers_memory and not wait.call.done:
            news.clear()
            with contextlib.suppress(asyncio.CancelledError):  # The first one is raised below.
                await news.wait()
        raise


async def _run(operation: Operation[T]) -> T:
    while True:
        try:
            wait = next(operation)
        except StopIteration as end:
            return end.value  # type: ignore[no-any-return]
        await _finish(wait)

"""A connection to the pool for each token, so that the pool itself decides what a caller may do."""

import asyncio
import collections
import concurrent.futures
import contextlib
import dataclasses
import functools
import os
from collections.abc import AsyncIterator

import rangewell
from rangewell.prompts.calls import Calls

MAX_CALLS = 32  # At once, for one token.

_MAX_TOKENS = 64
_MAX_CONNECTING = 8


class Unauthorized(Exception):
    pass


@dataclasses.dataclass
class Caller:
    calls: Calls
    # Its own, so that one caller's erasures hold up no other's matches.
    threads: concurrent.futures.ThreadPoolExecutor = dataclasses.field(
        default_factory=lambda: concurrent.futures.ThreadPoolExecutor(MAX_CALLS)
    )
    under_way: int = 0

    def close(self) -> None:
        self.calls.pool.close()
        self.threads.shutdown(wait=False)


class Callers:
    """For one event loop."""

    def __init__(self, pool: str, namespace: str, timeout: float, *, insecure: bool) -> None:
        """The pool takes a caller without a token for this user. So unless `insecure`, it must be."""
        self._dial = functools.partial(rangewell.connect, pool, namespace, threads=1, timeout=timeout)
        self._timeout = timeout
        self._insecure = insecure
        self._known: collections.OrderedDict[str, Caller] = collections.OrderedDict()  # Oldest use first.
        self._connecting: dict[str, asyncio.Task[Caller]] = {}

    @contextlib.asynccontextmanager
    async def admitted(self, token: str, user: int | None) -> AsyncIterator[Caller]:
        """`user` is None for a caller on another host."""
        if not (token or self._insecure or user == os.geteuid()):
            raise Unauthorized(
                "send one of the pool's tokens, as `Authorization: Bearer TOKEN`. Without one, the service "
                "admits only its own user on its own host, unless it has --insecure"
            )
        caller = self._known.get(token) or await self._newcomer(token)
        if caller.under_way >= MAX_CALLS:
            raise rangewell.Busy(f"this token already has {MAX_CALLS} calls under way")
        if token in self._known:
            self._known.move_to_end(token)
        caller.under_way += 1
        try:
            yield caller
        finally:
            caller.under_way -= 1

    def close(self) -> None:
        while self._known:
            self._known.popitem()[1].close()

    async def _newcomer(self, token: str) -> Caller:
        if token not in self._connecting:
            if len(self._connecting) >= _MAX_CONNECTING:
                raise rangewell.Busy("too many new tokens are being tried")
            self._connecting[token] = asyncio.create_task(self._connect(token))
        return await asyncio.shield(self._connecting[token])

    async def _connect(self, token: str) -> Caller:
        try:
            pool = await asyncio.to_thread(self._dial, token=token or None)
        except (rangewell.Denied, ValueError) as refusal:
            advice = "" if token else ". Send one of its tokens, as `Authorization: Bearer TOKEN`"
            raise Unauthorized(f"the pool refused: {refusal}{advice}") from None
        finally:
            del self._connecting[token]
        idle = [each for each, caller in self._known.items() if not caller.under_way]
        for each in idle[: max(len(self._known) + 1 - _MAX_TOKENS, 0)]:
            self._known.pop(each).close()
        caller = self._known[token] = Caller(Calls(pool, self._timeout))
        return caller

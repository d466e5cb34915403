"""Follows which of an engine's blocks its host's nodes hold, for the events by which routers choose engines.

Nodes tell nobody what they evict. So a thread asks the pool about the objects that this engine has saved or
loaded, a batch at a time. Those lookups count as no use.
"""

import collections
import dataclasses
import functools
import itertools
import logging
import pickle
import queue
import socket
import threading
import time
from collections.abc import Callable, Sequence
from typing import Generic, TypeVar

import rangewell
from rangewell.kv.cache import PrefixCache
from rangewell.kv.layout import Layout
from rangewell.kv.link import Link
from rangewell.kv.prompt import Prompt
from rangewell.kv.settings import Settings
from rangewell.kv.throttle import ThrottledLog
from rangewell.kv.tree import host_of

Event = TypeVar("Event")
"""The engine's event for one block that has been stored. It must be possible to pickle it."""

_INTERVAL = 1.0
_KEYS_IN_A_POLL = 1024
_TIMEOUT = 2.0
_MAX_WAITING_PROMPTS = 256
_MAX_BYTES = 128 << 20
# What Python spends beside an object's pickle.
_OBJECT_BYTES, _BLOCK_BYTES = 500, 120


@dataclasses.dataclass(slots=True)
class _Object:
    version: str
    blocks: bytes  # A pickle of each block's event by its id, since lists of tokens take ten times as much.
    size: int
    is_near: bool = False


class Inventory(Generic[Event]):
    """The objects that are remembered, and what routers have been told of them. No I/O."""

    def __init__(self, publish: Callable[[bool, list[Event]], None], max_bytes: int = _MAX_BYTES) -> None:
        """`publish(stored, events)` says that those blocks have come or gone."""
        self._publish = publish
        self._room = max_bytes
        self._objects: collections.OrderedDict[str, _Object] = collections.OrderedDict()  # Oldest use first.
        self._near: collections.Counter[bytes] = collections.Counter()  # A block may be in several objects.

    def keys(self) -> list[str]:
        return list(self._objects)

    def used(self, key: str, version: str, blocks: dict[bytes, Event], is_near: bool) -> None:
        """`blocks` are some of the object's. If there is no room, those that were used longest ago go."""
        self.found(key, version, is_near)
        known = self._objects.pop(key, None)
        earlier = pickle.loads(known.blocks) if known else {}
        packed = pickle.dumps(merged := earlier | blocks)
        size = len(packed) + _OBJECT_BYTES + _BLOCK_BYTES * len(merged)
        self._objects[key] = _Object(version, packed, size, is_near)
        self._room += (known.size if known else 0) - size
        if is_near:
            self._count({block: event for block, event in blocks.items() if block not in earlier}, True)
        while self._room < 0:
            self.gone(next(iter(self._objects)))

    def found(self, key: str, version: str, is_near: bool) -> None:
        if key in self._objects and self._objects[key].version != version:
            self.gone(key)  # The key may by now hold another continuation.
        self.moved(key, is_near)

    def moved(self, key: str, is_near: bool) -> None:
        if (known := self._objects.get(key)) and known.is_near != is_near:
            known.is_near = is_near
            self._count(pickle.loads(known.blocks), is_near)

    def gone(self, key: str) -> None:
        self.moved(key, False)
        if known := self._objects.pop(key, None):
            self._room += known.size

    def repeat(self) -> None:
        near = [key for key, known in self._objects.items() if known.is_near]
        for is_near, key in itertools.product((False, True), near):  # SGLang passes on only what has changed.
            self.moved(key, is_near)

    def _count(self, blocks: dict[bytes, Event], stored: bool) -> None:
        changed = []
        for block, event in blocks.items():
            before = self._near.pop(block, 0)
            if after := before + (1 if stored else -1):
                self._near[block] = after
            if not (before and after):
                changed.append(event)
        if changed:
            self._publish(stored, changed)


class Residency(Generic[Event]):
    """No method waits for the pool. `publish` is as for an Inventory, and is called on our own thread."""

    def __init__(
        self,
        settings: Settings,
        local_node: str,
        layout: Layout,
        publish: Callable[[bool, list[Event]], None],
        log: logging.Logger,
    ) -> None:
        """`local_node` is a node's address, or its host's. If empty, any address of this host will do."""
        self._local_node = local_node
        self._link = Link(settings, lambda pool: (pool, PrefixCache(pool, layout)), log)
        self._inventory = Inventory(publish)
        self._warnings = ThrottledLog(log)
        self._prompts: queue.Queue[tuple[Prompt, Callable[[], Sequence[Event | None]]]]
        self._prompts = queue.Queue(_MAX_WAITING_PROMPTS)
        self._unasked: list[str] = []
        self._must_repeat = self._withdrawn = self._closed = False
        threading.Thread(target=self._run, name="rangewell-events", daemon=True).start()

    def used(self, prompt: Prompt, events: Callable[[], Sequence[Event | None]]) -> None:
        """Call this after a save or a load. `events()` gives one for each block that routers may hear of."""
        with self._warnings.guard("Rangewell is too far behind to tell routers of a prefix"):
            self._prompts.put_nowait((prompt, events))

    def repeat(self) -> None:
        """Routers forget all that they know of an engine when it empties its own cache."""
        self._must_repeat = True

    def withdraw(self) -> None:
        """The engine will load nothing more, so what its node holds is no reason to choose it."""
        self._withdrawn = True

    def close(self) -> None:
        self._closed = True
        self._link.close()

    def _run(self) -> None:
        next_poll = time.monotonic() + _INTERVAL
        while not self._closed:
            with self._warnings.guard("Rangewell could not learn what this host's node holds"):
                for key in self._inventory.keys() if self._withdrawn else ():
                    self._inventory.gone(key)
                if self._must_repeat:
                    self._must_repeat = False
                    self._inventory.repeat()
                if (wait := next_poll - time.monotonic()) > 0:
                    self._add_next(wait)
                else:
                    next_poll = time.monotonic() + _INTERVAL
                    self._poll()

    def _add_next(self, wait: float) -> None:
        try:
            prompt, make_events = self._prompts.get(timeout=wait)
        except queue.Empty:
            return
        _, cache = self._link.get(time.monotonic() + _TIMEOUT)
        blocks = list(zip(prompt.ids, make_events(), strict=True))
        for piece in cache.match(prompt, timeout=_TIMEOUT).pieces:
            known = {block: event for block, event in blocks[piece.start : piece.stop] if event is not None}
            self._inventory.used(piece.key, piece.version, known, self._is_near(piece.holders))

    def _poll(self) -> None:
        unasked = self._unasked or self._inventory.keys()
        keys, self._unasked = unasked[:_KEYS_IN_A_POLL], unasked[_KEYS_IN_A_POLL:]
        if not keys:
            return
        pool, _ = self._link.get(time.monotonic() + _TIMEOUT)
        for key, answer in zip(keys, pool.stat_each(keys, _TIMEOUT, fail_fast=True), strict=True):
            if isinstance(answer, rangewell.ObjectInfo):
                self._inventory.found(key, answer.version, self._is_near(answer.holders))
            elif isinstance(answer, rangewell.Miss):
                self._inventory.gone(key)
            elif not isinstance(answer, rangewell.Busy):  # It can't be loaded now, but may come back.
                self._inventory.moved(key, False)

    def _is_near(self, holders: Sequence[str]) -> bool:
        if self._local_node:
            return any(self._local_node in (holder, host_of(holder)) for holder in holders)
        return any(_is_this_host(host_of(holder)) for holder in holders)


@functools.cache
def _is_this_host(host: str) -> bool:
    try:
        family, kind, _, _, address = socket.getaddrinfo(host, 0, type=socket.SOCK_DGRAM)[0]
        with socket.socket(family, kind) as probe:
            probe.bind(address)
    except OSError:
        return False
    return True

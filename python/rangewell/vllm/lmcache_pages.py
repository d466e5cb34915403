"""Keeps a page from other requests for as long as LMCache's server may still read or write it.

LMCache gives up its transfers when the server is silent, and vLLM then uses their pages again. But a server
that was only paused goes on to make those copies, and so stores one request's state under another's keys.
"""

import dataclasses
import socket
import time
import urllib.parse
from collections.abc import Iterable, Iterator
from typing import Any

from vllm.v1.core.block_pool import BlockPool
from vllm.v1.core.kv_cache_manager import KVCacheManager
from vllm.v1.core.single_type_kv_cache_manager import MambaManager

_PROBE_INTERVAL = 1.0
_PROBE_TIMEOUT = 0.01  # The server is on this host.


@dataclasses.dataclass
class _Copy:
    future: Any
    pages: set[int]
    seconds_unanswered: float = 0.0  # While the server was answering its heartbeats.


class Copies:
    """In a worker: the transfers that the server has yet to end."""

    def __init__(self, adapter: Any) -> None:
        """For LMCache's LMCacheMPWorkerAdapter."""
        self._adapter = adapter
        self._copies: list[_Copy] = []
        self._probed = time.monotonic()

    def began(self, future: Any, pages: Iterable[int]) -> None:
        if not self._copies:
            self._probed = time.monotonic()
        self._copies.append(_Copy(future, set(pages)))

    def busy_pages(self) -> set[int]:
        self._copies = [each for each in self._copies if not _has_ended(each.future)]
        if self._copies and time.monotonic() >= self._probed + _PROBE_INTERVAL:
            self._probed = time.monotonic()
            self._forget_the_lost()
        return set().union(*(each.pages for each in self._copies))

    def _forget_the_lost(self) -> None:
        """A server that has died ends none. It may be started again before we have seen its port closed."""
        if _refuses_connections(self._adapter._server_url):
            self._copies.clear()
        elif self._adapter.is_healthy:
            for each in self._copies:
                each.seconds_unanswered += _PROBE_INTERVAL
            self._copies = [
                each for each in self._copies if each.seconds_unanswered < self._adapter._mq_timeout
            ]


class HeldPages:
    """In the scheduler. It hears of a transfer from the step that begins it, while its pages are in use."""

    def __init__(self, blocks: BlockPool) -> None:
        self._blocks = blocks
        self._held: set[int] = set()

    def __bool__(self) -> bool:
        return bool(self._held)

    def __iter__(self) -> Iterator[int]:
        return iter(self._held)

    def hold_only(self, pages: set[int]) -> None:
        blocks, pages = self._blocks, pages - {self._blocks.null_block.block_id}
        blocks.touch([blocks.blocks[page] for page in pages - self._held])
        blocks.free_blocks([blocks.blocks[page] for page in self._held - pages])
        self._held = pages


def has_pages_from(cache: KVCacheManager, request_id: str, token: int) -> bool:
    """False if a sliding window has left that token behind. LMCache would store some other page for it."""
    for group in cache.coordinator.single_type_managers:
        pages, block = group.req_to_blocks.get(request_id, ()), token // group.block_size
        # A recurrent group always has gaps, so such a model stays out of the pool altogether.
        if not isinstance(group, MambaManager) and block < len(pages) and pages[block].is_null:
            return False
    return True


def _has_ended(future: Any) -> bool:
    try:
        return bool(future.query())
    except Exception:  # It has failed, which LMCache reports.
        return True


def _refuses_connections(url: str) -> bool:
    server = urllib.parse.urlsplit(url)
    if server.port is None:
        return False
    try:
        socket.create_connection((server.hostname, server.port), _PROBE_TIMEOUT).close()
    except OSError as error:
        return isinstance(error, ConnectionRefusedError)
    return False

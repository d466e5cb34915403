"""Tells a match how long it has waited in SGLang's queue, which runs one at a time."""

import contextvars
import functools
import time
from typing import Any

from sglang.srt.mem_cache.hybrid_cache.hybrid_cache_controller import HybridCacheController

_queued: contextvars.ContextVar[float] = contextvars.ContextVar("queued")


def queued_at() -> float:
    """Of this thread's match, as a `time.monotonic()`."""
    return _queued.get(time.monotonic())


@functools.cache
def install() -> None:
    match = HybridCacheController._storage_hit_query

    def note_and_match(controller: HybridCacheController, operation: Any) -> Any:
        token = _queued.set(operation.start_time)
        try:
            return match(controller, operation)
        finally:
            _queued.reset(token)

    HybridCacheController._storage_hit_query = note_and_match

"""Lets vLLM pause, keep its requests and empty its cache, while some of those requests are loading.

vLLM takes back the pages of its running requests for that, but fails if a request that has yet to run holds
any for a load. So a pause waits for the loads to end, and their requests then give up what they loaded.
"""

import functools
from collections.abc import Collection, Iterable
from typing import Any

from vllm.v1.core.kv_cache_manager import KVCacheManager
from vllm.v1.engine.core import EngineCore
from vllm.v1.request import Request


class Pauses:
    def __init__(self, cache: KVCacheManager) -> None:
        self._loading: set[str] = set()
        self._holders: dict[str, Request] = {}
        self._cache = cache
        # vLLM asks a connector to reset only after its own reset has failed.
        self._reset, cache.reset_prefix_cache = cache.reset_prefix_cache, self._free_and_reset

    @property
    def must_wait(self) -> bool:
        return bool(self._loading)

    @property
    def holders(self) -> Collection[Request]:
        """The requests that were given pages for a load, and have yet to run."""
        return self._holders.values()

    def load_began(self, request: Request) -> None:
        self._loading.add(request.request_id)
        self._holders[request.request_id] = request

    def loads_ended(self, request_ids: Iterable[str]) -> None:
        self._loading.difference_update(request_ids)

    def forget(self, request: Request) -> None:
        """The request is running or has ended, so vLLM looks after its pages."""
        self._holders.pop(request.request_id, None)

    def _free_and_reset(self) -> bool:
        for request_id in self._holders.keys() - self._loading:
            # This is what vLLM does with a request whose load has failed. It starts again from nothing.
            request = self._holders.pop(request_id)
            self._cache.free(request)
            request.num_computed_tokens = 0
        return bool(self._reset())


def is_pausing(cache: KVCacheManager) -> bool:
    """Whether vLLM is emptying its caches for a pause or a sleep, and not because a user asked it to."""
    return getattr(cache, "rangewell_is_pausing", False)


@functools.cache
def watch() -> None:
    """Makes `is_pausing` work."""
    reset = EngineCore._reset_caches

    def note_and_reset(core: EngineCore, *arguments: Any, **options: Any) -> None:
        core.scheduler.kv_cache_manager.rangewell_is_pausing = True
        try:
            reset(core, *arguments, **options)
        finally:
            core.scheduler.kv_cache_manager.rangewell_is_pausing = False

    EngineCore._reset_caches = note_and_reset

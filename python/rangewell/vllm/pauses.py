"""Lets vLLM pause, keep its requests and empty its cache, while some of those requests are loading.

vLLM takes back the pages of its running requests for that, but fails if a request that has yet to run holds
any for a load. So a pause waits for the loads to end, and their requests then give up what they loaded.
A user's reset of running requests cannot wait. It leaves saves their pages, and is refused beside a load.
"""

import contextlib
import functools
from collections.abc import Callable, Collection, Iterable, Iterator
from typing import Any

from vllm.logger import init_logger
from vllm.v1.core.block_pool import BlockPool
from vllm.v1.core.kv_cache_manager import KVCacheManager
from vllm.v1.core.sched.scheduler import Scheduler
from vllm.v1.engine.core import EngineCore
from vllm.v1.request import Request

_log = init_logger("vllm.rangewell")


class Pauses:
    def __init__(
        self, cache: KVCacheManager, saves_set_free: Callable[[], contextlib.AbstractContextManager[None]]
    ) -> None:
        self._saves_set_free = saves_set_free
        self._loading: set[str] = set()
        self._holders: dict[str, Request] = {}
        self._cache = cache
        # vLLM asks a connector to reset only after its own reset has failed.
        self._reset, cache.reset_prefix_cache = cache.reset_prefix_cache, self._free_and_reset
        # Under MultiConnector there may be two.
        cache.rangewell_resets = [*getattr(cache, "rangewell_resets", ()), self._reset_running]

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

    def _reset_running(self, reset: Callable[[], bool]) -> bool:
        if self._loading:
            _log.warning(
                "Rangewell refused to reset running requests: loads are under way. Try again, or pause"
            )
            return False
        with self._saves_set_free():
            return reset()

    def _free_and_reset(self) -> bool:
        for request_id in self._holders.keys() - self._loading:
            # This is what vLLM does with a request whose load has failed. It starts again from nothing.
            request = self._holders.pop(request_id)
            self._cache.free(request)
            request.num_computed_tokens = 0
        return bool(self._reset())


@contextlib.contextmanager
def set_free(blocks: BlockPool, page_ids: Iterable[int]) -> Iterator[None]:
    """Gives up one reference to each. vLLM may take them for free ones, so allocate nothing meanwhile."""
    pages = [blocks.blocks[page] for page in page_ids if page != blocks.null_block.block_id]
    for page in pages:  # vLLM expects no page twice in one call.
        blocks.free_blocks([page])
    try:
        yield
    finally:
        blocks.touch(pages)


def is_pausing(cache: KVCacheManager) -> bool:
    """Whether vLLM is emptying its caches for a pause or a sleep, and not because a user asked it to."""
    return getattr(cache, "rangewell_is_pausing", False)


@functools.cache
def watch() -> None:
    """Makes `is_pausing` work, and a reset of running requests."""
    reset, reset_prefixes = EngineCore._reset_caches, Scheduler.reset_prefix_cache

    def reset_beside_transfers(
        scheduler: Scheduler, reset_running_requests: bool = False, reset_connector: bool = False
    ) -> bool:
        run = functools.partial(reset_prefixes, scheduler, reset_running_requests, reset_connector)
        cache = scheduler.kv_cache_manager
        if reset_running_requests and not is_pausing(cache):
            for around in getattr(cache, "rangewell_resets", ()):
                run = functools.partial(around, run)
        return bool(run())

    def note_and_reset(core: EngineCore, *arguments: Any, **options: Any) -> None:
        core.scheduler.kv_cache_manager.rangewell_is_pausing = True
        try:
            reset(core, *arguments, **options)
        finally:
            core.scheduler.kv_cache_manager.rangewell_is_pausing = False

    EngineCore._reset_caches, Scheduler.reset_prefix_cache = note_and_reset, reset_beside_transfers

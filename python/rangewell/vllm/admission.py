"""Admits only as many loads as could all be computed, should they fail.

A load takes pages for only the last window or recurrent state, and vLLM admits loads on those terms. But a
request whose load has failed needs far more. It waits for them at the head of the queue of those that hold
pages, and nobody behind it ever gets a turn to run and give any back.
"""

from collections.abc import Collection

from vllm.v1.core.kv_cache_manager import KVCacheManager
from vllm.v1.request import Request

from rangewell.vllm import releases


class Admission:
    def __init__(self, cache: KVCacheManager) -> None:
        self._cache = cache
        self._refused = False

    def admits(self, request: Request, holders: Collection[Request]) -> bool:
        """`holders` have been given pages for a load, and have yet to run."""
        if holders and not self._refused:
            pages = sum(releases.pages_to_compute(self._cache, each) for each in (request, *holders))
            self._refused = pages >= self._cache.block_pool.num_gpu_blocks  # One of those is never used.
        return not self._refused  # So that shorter prompts can't overtake a long one for ever.

    def step_ended(self) -> None:
        self._refused = False

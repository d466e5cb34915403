"""Knows which pages hold what this engine computed, or what this connector loaded. Only those are saved.

A request's count of computed tokens does not tell that. It includes what another connector supplied, perhaps
from other weights, and any hit in vLLM's own cache, which may be on such pages. What is computed on top of
them is as doubtful as they are. vLLM also enters pages in its cache as it schedules their tokens, and leaves
them there if it then takes that step back for a more urgent request.
"""

import dataclasses
import weakref
from typing import Any

from vllm.config import VllmConfig
from vllm.v1.core.kv_cache_manager import KVCacheBlocks, KVCacheManager
from vllm.v1.core.kv_cache_utils import KVCacheBlock
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.request import Request, RequestStatus


@dataclasses.dataclass
class _Run:
    """A request, from when it is given pages until it loses them all. It alone fills its new pages."""

    has_known_start: bool
    tokens_from_others: int = 0  # Those that some connector supplies, until ours says that it does.

    @property
    def is_known(self) -> bool:
        return self.has_known_start and not self.tokens_from_others


_UNSEEN = _Run(has_known_start=False)


class Origins:
    """Make it before the first request is scheduled."""

    def __init__(self, config: VllmConfig, cache: KVCacheManager) -> None:
        self._cache = cache
        # Between the turns of a streaming session vLLM drops tokens that it has computed, but keeps the state
        # of accepted drafts, and can't undo a step ahead in a recurrent layer.
        self._sessions_drift = config.speculative_config is not None or (
            config.scheduler_config.async_scheduling and cache.kv_cache_config.has_mamba_layers
        )
        self._runs: weakref.WeakKeyDictionary[Request, _Run] = weakref.WeakKeyDictionary()
        self._planned: list[Request] = []  # Those that were given pages for the coming step.
        self._allocating = _UNSEEN
        self._writers: dict[int, _Run] = {}  # By page.
        self._promised: dict[int, str] = {}  # The pages that the coming step is to write, and for whom.
        self._allocate, cache.allocate_slots = cache.allocate_slots, self._allocate_and_note
        pool = cache.block_pool
        self._take, pool.get_new_blocks = pool.get_new_blocks, self._take_and_note

    def knows_page(self, page: int) -> bool:
        """Whether it holds what vLLM takes it to hold, once the steps that were scheduled have run."""
        return self._writers.get(page, _UNSEEN).is_known

    def loads(self, request: Request, tokens: int) -> None:
        """This connector supplies so many of the tokens for which the request has just been given pages."""
        if tokens:
            self._runs[request].tokens_from_others -= tokens

    def step(self, step: SchedulerOutput) -> dict[str, int]:
        """Call this before anything is saved. Returns the tokens that each known request will have."""
        # vLLM admits no request in a step for which it has preempted one, so nobody has hit these pages yet.
        promised, self._promised = self._promised, {}
        unwritten = {page for page, owner in promised.items() if owner not in step.num_scheduled_tokens}
        for page in unwritten:
            self._writers.pop(page, None)
        self._cache.evict_blocks(unwritten)  # Or this engine's own answers would be wrong.
        planned, self._planned = self._planned, []
        return {
            request.request_id: request.num_computed_tokens + tokens
            for request in planned
            if self._runs[request].is_known and (tokens := step.num_scheduled_tokens.get(request.request_id))
        }

    def _allocate_and_note(self, request: Request, tokens: int, **options: Any) -> KVCacheBlocks | None:
        """Only the first allocation of a run has a hit, or tokens from a connector."""
        run, is_running = self._runs.get(request, _UNSEEN), request.status == RequestStatus.RUNNING
        if not is_running and not request.num_computed_tokens:
            hit = options.get("new_computed_blocks") or self._cache.empty_kv_cache_blocks
            known = all(
                page.is_null or self.knows_page(page.block_id) for each in hit.blocks for page in each
            )
            known &= not (request.resumable and self._sessions_drift)
            run = _Run(known, options.get("num_external_computed_tokens", 0))
        self._allocating = run
        try:
            given = self._allocate(request, tokens, **options)
        finally:
            self._allocating = _UNSEEN
        if given is not None:
            self._runs[request] = run
            self._planned.append(request)
            if is_running:  # A step is taken back only from one of these.
                self._promise(request)
        return given

    def _promise(self, request: Request) -> None:
        for group in self._cache.coordinator.single_type_managers:
            pages = group.req_to_blocks.get(request.request_id, [])
            for page in pages[request.num_computed_tokens // group.block_size :]:
                if not page.is_null:
                    self._promised[page.block_id] = request.request_id

    def _take_and_note(self, count: int) -> list[KVCacheBlock]:
        pages: list[KVCacheBlock] = self._take(count)
        for page in pages:
            self._writers[page.block_id] = self._allocating
            self._promised.pop(page.block_id, None)
        return pages

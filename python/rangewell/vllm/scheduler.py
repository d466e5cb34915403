"""The half that lives in vLLM's scheduler. It can be made once every worker has described its state."""

import math
from collections.abc import Sequence

from vllm.config import VllmConfig
from vllm.distributed.kv_events import EventPublisher
from vllm.logger import init_logger
from vllm.v1.core.kv_cache_manager import KVCacheManager
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.request import Request

from rangewell.kv.directory import Registrar
from rangewell.kv.hybrid import resumes_anywhere
from rangewell.vllm import releases
from rangewell.vllm.admission import Admission
from rangewell.vllm.events import Events
from rangewell.vllm.handoffs import Handoffs
from rangewell.vllm.loads import Loads
from rangewell.vllm.media import Media
from rangewell.vllm.messages import Part, Reports, Transfers
from rangewell.vllm.metrics import Recorder
from rangewell.vllm.naming import naming_of
from rangewell.vllm.origins import Origins
from rangewell.vllm.pauses import Pauses
from rangewell.vllm.prompts import Prompts
from rangewell.vllm.saves import Saves
from rangewell.vllm.settings import Settings

_log = init_logger("vllm.rangewell")


class SchedulerSide:
    def __init__(
        self,
        config: VllmConfig,
        settings: Settings,
        ranks: Sequence[tuple[Part, ...]],
        cache: KVCacheManager,
        origins: Origins,
        media: Media,
        recorder: Recorder,
        publisher: EventPublisher | None = None,
    ) -> None:
        """`ranks` has the parts of each worker."""
        self._role = config.kv_transfer_config
        self._cache = cache
        groups = [part.group for parts in ranks for part in parts]
        self._recorder, self._identity = recorder, groups[0].layout.model
        self._prompts = Prompts(
            hash_tokens=cache.block_pool.hash_block_size,
            block_tokens=math.gcd(*(group.block_tokens for group in groups)),
            lookahead=releases.lookahead(config),
            known_tokens=media.known_tokens,
        )
        self.loads = Loads(settings, ranks, self._prompts, recorder)
        self.saves = Saves(settings, ranks, cache.block_pool, origins.knows_page, self._prompts, recorder)
        self._handoffs = Handoffs(cache, self.saves.is_saving, settings.handoff_timeout)
        self._pauses = Pauses(cache, self.saves.pages_set_free)
        self._admission = Admission(cache)
        self._loads_take_fewer_pages = not resumes_anywhere(groups)
        full = [part for parts in ranks for part in parts if part.group.reach is None]
        self._events = Events(settings, full[0], cache.block_pool, publisher) if publisher and full else None
        naming = naming_of(config, list(dict.fromkeys(groups)), self._prompts)
        self._registrar = Registrar(settings, naming, _log) if naming and self._role.is_kv_producer else None

    @property
    def is_transferring(self) -> bool:
        return self._pauses.must_wait or len(self.saves) > 0

    def can_name(self, request: Request) -> bool:
        """False if the workers have yet to tell of its adapter."""
        return request.lora_request is None or self._prompts.adapters.knows(request.lora_request)

    def request_arrived(self, request: Request) -> None:
        if self._role.is_kv_consumer:
            self.loads.start_match(request)
        if self._role.is_kv_producer:
            self.saves.request_arrived(request)
        if self._events:
            self._events.request_arrived(request)

    def tokens_to_load(self, request: Request, local_tokens: int) -> int | None:
        """None if the request must wait."""
        tokens = self.loads.tokens_to_load(request, local_tokens)
        if tokens and self._loads_take_fewer_pages:
            return tokens if self._admission.admits(request, self._pauses.holders) else None
        return tokens

    def pages_given(self, request: Request, tables: Sequence[list[int]], tokens_to_load: int) -> None:
        self.loads.start_load(request, tables, tokens_to_load)
        if tokens_to_load:
            self._pauses.load_began(request)
        else:
            self._pauses.forget(request)

    def request_ended(self, request: Request, tables: Sequence[list[int]]) -> None:
        self.saves.request_ended(request, tables)
        self._handoffs.request_ended(request)
        if self._events:
            self._events.request_ended(request)
        self.loads.forget(request)
        self._pauses.forget(request)

    def step(self, step: SchedulerOutput) -> Transfers:
        self._admission.step_ended()
        transfers = Transfers(self.loads.step(), self.saves.step(step, self._cache.get_block_ids))
        if self._events:
            self._events.step(transfers)
        return transfers

    def hear(self, reports: Reports, ended_loads: set[str]) -> None:
        self.loads.ended(ended_loads, reports.short_loads)
        self._pauses.loads_ended(ended_loads)
        self.saves.hear(reports)
        self._prompts.adapters.note(reports.adapters)
        if self._events:
            self._events.hear(self.saves.is_saving, reports.stopped)
        # The workers already refuse every load and save then. This spares requests the attempt.
        self._prompts.stopped |= reports.stopped
        if reports.stopped and self._registrar:
            self._registrar.close()
        # An engine that only saves has no match by which to learn that it is denied.
        denied = not self._role.is_kv_consumer and self._registrar is not None and self._registrar.denied
        self._recorder.record_use(self._identity, self.loads.in_use and not (self._prompts.stopped or denied))

    def close(self) -> None:
        self.loads.close()
        if self._registrar:
            self._registrar.close()
        if self._events:
            self._events.close()

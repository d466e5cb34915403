"""vLLM's connector interface, mapped onto the scheduler's half and the workers' half."""

from typing import Any

import torch
from vllm.config import VllmConfig
from vllm.distributed import get_pp_group, get_tensor_model_parallel_rank
from vllm.distributed.kv_transfer.kv_connector.v1.base import (
    KVConnectorBase_V1,
    KVConnectorRole,
    KVConnectorTransferResults,
    SupportsHMA,
)
from vllm.logger import init_logger
from vllm.v1.core.kv_cache_manager import KVCacheBlocks, KVCacheManager
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.kv_cache_interface import KVCacheConfig
from vllm.v1.outputs import KVConnectorOutput
from vllm.v1.request import Request

import rangewell
from rangewell.vllm import events, in_process, metrics, pauses, releases
from rangewell.vllm.identity import model_of
from rangewell.vllm.media import Media
from rangewell.vllm.messages import Part, Reports, Transfers
from rangewell.vllm.origins import Origins
from rangewell.vllm.parts import parts_of, refuse_unshareable
from rangewell.vllm.scheduler import SchedulerSide
from rangewell.vllm.settings import FULL, Settings, recompute_failed_loads, refuse_unsupported
from rangewell.vllm.watch import watched_weights
from rangewell.vllm.worker import WorkerSide

_log = init_logger("vllm.rangewell")

_CLEAR_TIMEOUT = 30.0  # Enough to wait out a silent node.


class RangewellConnector(KVConnectorBase_V1, SupportsHMA):
    """vLLM makes one of these in its scheduler and one in each worker, and each uses only its own half."""

    _scheduler: SchedulerSide | None = None  # Until the workers have reported, with the engine's first step.
    _worker: WorkerSide

    def __init__(
        self, vllm_config: VllmConfig, role: KVConnectorRole, kv_cache_config: KVCacheConfig
    ) -> None:
        super().__init__(vllm_config, role, kv_cache_config)
        given = self._kv_transfer_config.kv_connector_extra_config
        self._settings = Settings.parse(given, "kv_connector_extra_config")
        self._groups = releases.cache_groups(kv_cache_config)
        refuse_unsupported(vllm_config, self._groups)
        refuse_unshareable(vllm_config, self._settings, self._groups)
        recompute_failed_loads(vllm_config)
        self._recorder = metrics.Recorder()
        self._failed_pages: set[int] = set()
        self._parts_wanted = False

    @property
    def requires_kv_delivery(self) -> bool:
        return False  # A save that is dropped is only a later miss.

    @classmethod
    def supports_lookahead_block_hashes(cls, kv_transfer_config: Any) -> bool:
        return True  # In 0.34 that is not the default.

    def shutdown(self) -> None:
        for half in (getattr(self, "_scheduler", None), getattr(self, "_worker", None)):
            if half is not None:
                half.close()

    def get_kv_connector_stats(self) -> metrics.Stats | None:
        return self._recorder.take()

    @classmethod
    def build_kv_connector_stats(cls, data: dict[str, Any] | None = None) -> metrics.Stats:
        return metrics.Stats().aggregate(metrics.Stats(data or {}))  # A copy, since the log adds to it.

    @classmethod
    def build_prom_metrics(
        cls, vllm_config: VllmConfig, metric_types: Any, labelnames: Any, per_engine_labelvalues: Any
    ) -> metrics.Exporter:
        return metrics.Exporter(vllm_config, metric_types, labelnames, per_engine_labelvalues)

    # In the scheduler.

    def bind_kv_cache_manager(self, kv_cache_manager: KVCacheManager) -> None:
        super().bind_kv_cache_manager(kv_cache_manager)
        self._publisher = (
            events.publisher_of_caller() if kv_cache_manager.block_pool.enable_kv_cache_events else None
        )
        self._origins = Origins(self._vllm_config, kv_cache_manager)
        self._media = Media(self._vllm_config)
        self._parts: dict[int, tuple[Part, ...]] = {}
        self._early: dict[str, Request] = {}  # Requests that wait until the workers have next reported.
        pauses.watch()
        in_process.step_for_saves(kv_cache_manager)
        releases.keep_block_size(self._vllm_config)

    def set_xfer_handshake_metadata_pp_aware(self, metadata: Any) -> None:
        """It is another connector's."""

    def on_new_request(self, request: Request) -> None:
        if self._scheduler is None or not self._scheduler.can_name(request):
            self._early[request.request_id] = request
        else:
            self._scheduler.request_arrived(request)

    def may_load_async(self, request: Request) -> bool:
        return self._scheduler is not None and self._scheduler.loads.may_load(request)

    def get_num_new_matched_tokens(
        self, request: Request, num_computed_tokens: int
    ) -> tuple[int | None, bool]:
        tokens = None
        if self._scheduler is not None and request.request_id not in self._early:
            tokens = self._scheduler.tokens_to_load(request, num_computed_tokens)
        if releases.ignores_connectors(request):
            return 0, False  # After a None, MultiConnector would not show the request to the others.
        return tokens, bool(tokens)  # Every load is asynchronous.

    def update_state_after_alloc(
        self, request: Request, blocks: KVCacheBlocks, num_external_tokens: int
    ) -> None:
        self._origins.loads(request, num_external_tokens)
        if self._scheduler is not None:  # vLLM does not let us delay a request that skips its prefix cache.
            self._scheduler.pages_given(request, blocks.get_block_ids(), num_external_tokens)

    def request_finished_all_groups(
        self, request: Request, block_ids: tuple[list[int], ...]
    ) -> tuple[bool, None]:
        self._early.pop(request.request_id, None)
        if self._scheduler is not None:
            self._scheduler.request_ended(request, block_ids)
        return False, None  # A save holds its pages itself.

    def request_finished(self, request: Request, block_ids: list[int]) -> tuple[bool, None]:
        """vLLM calls this one beside a connector that knows only one table."""
        return self.request_finished_all_groups(request, (block_ids,))

    def build_connector_meta(self, scheduler_output: SchedulerOutput) -> Transfers:
        self._origins.step(scheduler_output)
        transfers = self._scheduler.step(scheduler_output) if self._scheduler else Transfers()
        transfers.wants_parts = self._scheduler is None or bool(self._early)
        return transfers

    def update_connector_output(self, connector_output: KVConnectorOutput) -> None:
        reports = connector_output.kv_connector_worker_meta or Reports()
        if self._scheduler is None:
            self._start_scheduler(reports)
        if self._scheduler is not None:
            self._scheduler.hear(reports, connector_output.finished_recving or set())
            if reports.parts:
                for request in self._early.values():
                    self._scheduler.request_arrived(request)
                self._early.clear()

    def has_pending_push_work(self) -> bool:
        """The engine then goes on stepping, and so hears from the workers."""
        return self._scheduler is None or self._scheduler.is_transferring

    def has_pending_block_frees(self) -> bool:
        return self._scheduler is not None and self._scheduler.saves.frees_pages_soon

    def reset_cache(self) -> bool:
        # vLLM asks this at each pause, in case the weights are about to change. The workers will notice if
        # they do, and what the pool holds stays right for the other engines.
        if pauses.is_pausing(self._kv_cache_manager):
            return True
        obstacle = self._clear_namespace()
        if obstacle:
            _log.warning("Rangewell did not reset the pool: %s", obstacle)
        return not obstacle

    def _clear_namespace(self) -> str | None:
        """Says why not, if it did not. The engine stands still meanwhile."""
        namespace = self._settings.namespace
        if namespace == "default":
            return 'anyone may be using its default namespace. Give these engines their own "namespace"'
        if not self._kv_transfer_config.is_kv_producer:
            return "this engine only loads. Reset one that saves"
        if self._scheduler is not None and self._scheduler.is_transferring:
            return "loads or saves are under way. Try again when the engine is idle"
        try:
            with rangewell.connect(self._settings.pool, namespace, threads=1) as pool:
                count = pool.clear(timeout=_CLEAR_TIMEOUT)
        except rangewell.Error as error:
            return repr(error)
        _log.info("Rangewell removed %d objects from the namespace %s", count, namespace)
        return None

    def _start_scheduler(self, reports: Reports) -> None:
        config, parallel = self._vllm_config, self._vllm_config.parallel_config
        self._parts |= reports.parts
        if len(self._parts) == parallel.tensor_parallel_size * parallel.pipeline_parallel_size:
            ranks = [self._parts[rank] for rank in range(len(self._parts))]
            self._scheduler = SchedulerSide(
                config,
                self._settings,
                ranks,
                self._kv_cache_manager,
                self._origins,
                self._media,
                self._recorder,
                self._publisher,
            )

    # In each worker.

    def register_kv_caches(self, kv_caches: dict[str, torch.Tensor]) -> None:
        config, cache = self._vllm_config, self._kv_cache_config
        self._weights = watched_weights()
        model = model_of(config, self._settings, self._weights)
        rank = get_tensor_model_parallel_rank()
        parts = parts_of(config, self._settings, model, cache, kv_caches, rank)
        rank += get_pp_group().rank_in_group * config.parallel_config.tensor_parallel_size
        self._worker = WorkerSide(self._settings, rank, parts, self._weights, self._recorder)
        if config.lora_config is not None:
            self._worker.adapters.watch()

    def bind_connector_metadata(self, connector_metadata: Transfers) -> None:
        super().bind_connector_metadata(connector_metadata)
        self._parts_wanted = connector_metadata.wants_parts
        for save in connector_metadata.saves:
            self._worker.start_save(save)
        for load in connector_metadata.loads:  # vLLM has by now queued its zeroing and copying of pages.
            self._worker.start_load(load)

    def start_load_kv(self, forward_context: Any, **kwargs: Any) -> None:
        """vLLM calls this once the step is queued, so a load begun here would wait for all of that step."""

    @property
    def supports_transfer_polling(self) -> bool:
        return True

    def get_transfer_results(self, finished_req_ids: set[str]) -> KVConnectorTransferResults:
        results = KVConnectorTransferResults()
        for load, good in self._worker.take_ended_loads():
            results.finished_recving.add(load.request_id)
            if [group.manager for group in self._groups] == [FULL]:  # Only then can vLLM keep a part of it.
                size = self._groups[0].block_tokens
                self._failed_pages.update(load.page_ids[0][good // size : load.hit.tokens // size])
            elif good < load.hit.tokens:
                results.failed_recving.add(load.request_id)
        return results

    def build_connector_worker_meta(self) -> Reports | None:
        reports = self._worker.take_reports(with_parts=self._parts_wanted)
        return None if reports == Reports() else reports

    def get_block_ids_with_load_errors(self) -> set[int]:
        failed, self._failed_pages = self._failed_pages, set()
        return failed

    def wait_for_layer_load(self, layer_name: str) -> None:
        """A request runs only once its load has ended."""

    def save_kv_layer(
        self, layer_name: str, kv_layer: torch.Tensor, attn_metadata: Any, **kwargs: Any
    ) -> None:
        """All layers are saved together."""

    def wait_for_save(self) -> None:
        """The scheduler keeps a save's pages until every worker has reported."""

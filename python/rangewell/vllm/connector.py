"""vLLM's connector interface, mapped onto the scheduler's half and the workers' half."""

from typing import Any

import torch
from vllm.config import VllmConfig
from vllm.distributed import get_tensor_model_parallel_rank
from vllm.distributed.kv_transfer.kv_connector.v1.base import (
    KVConnectorBase_V1,
    KVConnectorRole,
    KVConnectorTransferResults,
    SupportsHMA,
)
from vllm.v1.core.kv_cache_manager import KVCacheBlocks, KVCacheManager
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.kv_cache_interface import KVCacheConfig
from vllm.v1.outputs import KVConnectorOutput
from vllm.v1.request import Request

from rangewell import kv
from rangewell.kv.hybrid import resumes_anywhere
from rangewell.vllm import in_process, metrics, releases
from rangewell.vllm.admission import Admission
from rangewell.vllm.identity import group_of, model_of
from rangewell.vllm.messages import Greeting, Stopped, Transfers
from rangewell.vllm.pages import as_pages
from rangewell.vllm.pauses import Pauses
from rangewell.vllm.scheduler import SchedulerSide
from rangewell.vllm.settings import Settings, recompute_failed_loads, refuse_unsupported
from rangewell.vllm.watch import secondary_weights, watched_weights
from rangewell.vllm.worker import WorkerSide


class RangewellConnector(KVConnectorBase_V1, SupportsHMA):
    """vLLM makes one of these in its scheduler and one in each worker, and each uses only its own half."""

    _scheduler: SchedulerSide
    _worker: WorkerSide

    def __init__(
        self, vllm_config: VllmConfig, role: KVConnectorRole, kv_cache_config: KVCacheConfig
    ) -> None:
        super().__init__(vllm_config, role, kv_cache_config)
        given = self._kv_transfer_config.kv_connector_extra_config
        self._settings = Settings.parse(given, "kv_connector_extra_config")
        self._groups = releases.cache_groups(kv_cache_config)
        refuse_unsupported(vllm_config, self._groups)
        recompute_failed_loads(vllm_config)
        self._recorder = metrics.Recorder()
        self._failed_pages: set[int] = set()

    @property
    def requires_kv_delivery(self) -> bool:
        return False  # A save that is dropped is only a later miss.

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
        self._blocks = kv_cache_manager.block_pool
        self._pauses = Pauses(kv_cache_manager)
        self._admission = Admission(kv_cache_manager)
        in_process.step_for_saves(kv_cache_manager)
        releases.keep_block_size(self._vllm_config)

    def set_xfer_handshake_metadata(self, metadata: dict[int, Greeting]) -> None:
        if not hasattr(self, "_scheduler"):  # The workers may greet it again when they wake from a sleep.
            ranks = [metadata[rank].groups for rank in range(len(metadata))]
            self._scheduler = SchedulerSide(self._settings, ranks, self._blocks, self._recorder)
            self._loads_take_fewer_pages = any(group.reach is not None for group in ranks[0])

    def on_new_request(self, request: Request) -> None:
        if self._kv_transfer_config.is_kv_consumer:
            self._scheduler.start_match(request)

    def get_num_new_matched_tokens(
        self, request: Request, num_computed_tokens: int
    ) -> tuple[int | None, bool]:
        tokens = self._scheduler.tokens_to_load(request, num_computed_tokens)
        if (
            tokens
            and self._loads_take_fewer_pages
            and not self._admission.admits(request, self._pauses.holders)
        ):
            return None, False
        return tokens, bool(tokens)  # Every load is asynchronous.

    def update_state_after_alloc(
        self, request: Request, blocks: KVCacheBlocks, num_external_tokens: int
    ) -> None:
        self._scheduler.start_load(request, blocks.get_block_ids(), num_external_tokens)
        if num_external_tokens:
            self._pauses.load_began(request)
        else:
            self._pauses.forget(request)

    def request_finished_all_groups(
        self, request: Request, block_ids: tuple[list[int], ...]
    ) -> tuple[bool, None]:
        saves = self._kv_transfer_config.is_kv_producer and self._scheduler.start_save(request, block_ids)
        self._scheduler.forget(request)
        self._pauses.forget(request)
        return saves, None

    def build_connector_meta(self, scheduler_output: SchedulerOutput) -> Transfers:
        self._admission.step_ended()
        self._scheduler.note_step(
            scheduler_output.preempted_req_ids or (), scheduler_output.num_scheduled_tokens
        )
        return self._scheduler.take_transfers()

    def update_connector_output(self, connector_output: KVConnectorOutput) -> None:
        self._scheduler.loads_ended(connector_output.finished_recving or ())
        self._pauses.loads_ended(connector_output.finished_recving or ())
        self._scheduler.saves_ended(connector_output.finished_sending or ())
        if connector_output.kv_connector_worker_meta is not None:
            self._scheduler.stop()

    def has_pending_push_work(self) -> bool:
        return self._pauses.must_wait  # The engine then goes on stepping, and so hears when loads end.

    def reset_cache(self) -> bool:
        # vLLM asks this at each pause, in case the weights are about to change. The workers will notice if
        # they do, and what the pool holds stays right for the other engines.
        return True

    # In each worker.

    def register_kv_caches(self, kv_caches: dict[str, torch.Tensor]) -> None:
        config, cache = self._vllm_config, self._kv_cache_config
        self._weights = watched_weights()
        model = model_of(config, self._settings, self._weights, secondary_weights())
        groups = {}
        for group in self._groups:
            pages = as_pages({name: kv_caches[name] for name in group.layer_names}, cache.num_blocks)
            groups[group_of(config, model, group, pages, cache.kv_tp_replicas)] = kv.PagedMemory(
                list(pages.values())
            )
        rank = get_tensor_model_parallel_rank()
        self._worker = WorkerSide(self._settings, rank, groups, self._weights, self._recorder)

    def get_handshake_metadata(self) -> Greeting:
        return Greeting(self._worker.groups)

    def start_load_kv(self, forward_context: Any, **kwargs: Any) -> None:
        for load in self._get_connector_metadata().loads:
            self._worker.start_load(load)

    def wait_for_save(self) -> None:
        # Nothing to wait for: the scheduler keeps the pages until get_transfer_results names the request.
        for save in self._get_connector_metadata().saves:
            self._worker.start_save(save)

    def get_transfer_results(self, finished_req_ids: set[str]) -> KVConnectorTransferResults:
        results = KVConnectorTransferResults(finished_sending=self._worker.take_ended_saves())
        for load, good in self._worker.take_ended_loads():
            results.finished_recving.add(load.request_id)
            if resumes_anywhere(self._worker.groups):
                size = self._worker.groups[0].block_tokens
                self._failed_pages.update(load.page_ids[0][good // size : load.hit.tokens // size])
            elif good < load.hit.tokens:
                results.failed_recving.add(load.request_id)
        return results

    def build_connector_worker_meta(self) -> Stopped | None:
        return None if self._weights.trusted else Stopped()

    def get_block_ids_with_load_errors(self) -> set[int]:
        failed, self._failed_pages = self._failed_pages, set()
        return failed

    def wait_for_layer_load(self, layer_name: str) -> None:
        """A request runs only once its load has ended."""

    def save_kv_layer(
        self, layer_name: str, kv_layer: torch.Tensor, attn_metadata: Any, **kwargs: Any
    ) -> None:
        """All layers are saved together when the request ends."""

"""vLLM's connector interface, mapped onto the scheduler's half and the workers' half."""

from typing import Any

import torch
from vllm.config import VllmConfig
from vllm.distributed.kv_transfer.kv_connector.v1.base import (
    KVConnectorBase_V1,
    KVConnectorRole,
    KVConnectorTransferResults,
)
from vllm.v1.core.kv_cache_manager import KVCacheBlocks
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.kv_cache_interface import KVCacheConfig
from vllm.v1.outputs import KVConnectorOutput
from vllm.v1.request import Request

from rangewell.vllm.identity import layout_of
from rangewell.vllm.messages import Greeting, Transfers
from rangewell.vllm.pages import as_pages
from rangewell.vllm.scheduler import SchedulerSide
from rangewell.vllm.settings import Settings, refuse_unsupported
from rangewell.vllm.worker import WorkerSide


class RangewellConnector(KVConnectorBase_V1):
    """vLLM makes one of these in its scheduler and one in each worker, and each uses only its own half."""

    _scheduler: SchedulerSide
    _worker: WorkerSide

    def __init__(
        self, vllm_config: VllmConfig, role: KVConnectorRole, kv_cache_config: KVCacheConfig
    ) -> None:
        super().__init__(vllm_config, role, kv_cache_config)
        self._settings = Settings.of(vllm_config)
        refuse_unsupported(vllm_config, kv_cache_config)
        self._failed_pages: set[int] = set()

    @property
    def requires_kv_delivery(self) -> bool:
        return False  # A save that is dropped is only a later miss.

    def shutdown(self) -> None:
        for half in (getattr(self, "_scheduler", None), getattr(self, "_worker", None)):
            if half is not None:
                half.close()

    # In the scheduler.

    def set_xfer_handshake_metadata(self, metadata: dict[int, Greeting]) -> None:
        role = self._kv_transfer_config
        layouts = [metadata[rank].layout for rank in range(len(metadata))]
        self._scheduler = SchedulerSide(
            self._settings, layouts, loads=role.is_kv_consumer, saves=role.is_kv_producer
        )

    def on_new_request(self, request: Request) -> None:
        self._scheduler.start_match(request)

    def get_num_new_matched_tokens(
        self, request: Request, num_computed_tokens: int
    ) -> tuple[int | None, bool]:
        tokens = self._scheduler.tokens_to_load(request, num_computed_tokens)
        return tokens, bool(tokens)  # Every load is asynchronous.

    def update_state_after_alloc(
        self, request: Request, blocks: KVCacheBlocks, num_external_tokens: int
    ) -> None:
        self._scheduler.start_load(request, blocks.get_block_ids()[0], num_external_tokens)

    def request_finished(self, request: Request, block_ids: list[int]) -> tuple[bool, None]:
        return self._scheduler.start_save(request, block_ids), None

    def build_connector_meta(self, scheduler_output: SchedulerOutput) -> Transfers:
        return self._scheduler.take_transfers()

    def update_connector_output(self, connector_output: KVConnectorOutput) -> None:
        self._scheduler.saves_ended(connector_output.finished_sending or ())

    def reset_cache(self) -> bool:
        return False  # Other engines share what the pool holds. New weights need a new model_id.

    # In each worker.

    def register_kv_caches(self, kv_caches: dict[str, torch.Tensor]) -> None:
        cache = self._kv_cache_config
        pages = as_pages(kv_caches, cache.num_blocks)
        block_tokens = cache.kv_cache_groups[0].kv_cache_spec.block_size
        layout = layout_of(self._vllm_config, self._settings, pages, block_tokens)
        self._worker = WorkerSide(self._settings, layout, list(pages.values()))

    def get_handshake_metadata(self) -> Greeting:
        return Greeting(self._worker.layout)

    def start_load_kv(self, forward_context: Any, **kwargs: Any) -> None:
        for load in self._get_connector_metadata().loads:
            self._worker.start_load(load)

    def wait_for_save(self) -> None:
        # Nothing to wait for: the scheduler keeps the pages until get_transfer_results names the request.
        for save in self._get_connector_metadata().saves:
            self._worker.start_save(save)

    def get_transfer_results(self, finished_req_ids: set[str]) -> KVConnectorTransferResults:
        loads = self._worker.take_ended_loads()
        self._failed_pages.update(*loads.values())
        return KVConnectorTransferResults(
            finished_sending=self._worker.take_ended_saves(), finished_recving=set(loads)
        )

    def get_block_ids_with_load_errors(self) -> set[int]:
        failed, self._failed_pages = self._failed_pages, set()
        return failed

    def wait_for_layer_load(self, layer_name: str) -> None:
        """A request runs only once its load has ended."""

    def save_kv_layer(
        self, layer_name: str, kv_layer: torch.Tensor, attn_metadata: Any, **kwargs: Any
    ) -> None:
        """All layers are saved together when the request ends."""

"""LMCache's own connector for vLLM, with keys that say which engines may share their state.

LMCache's keys hold the model's path, the tokens and `cache_salt`. This adds the model's identity to the
path. A request whose state depends on anything more gets a salt that no other engine has, and that
rangewell.lmcache keeps out of the pool. Other salts stay as they are, since LMCache's quotas go by them.
"""

import dataclasses
import hashlib
import uuid
from typing import Any

import torch
from lmcache.integration.vllm import lmcache_mp_connector
from lmcache.integration.vllm.lmcache_mp_metadata import LMCacheMPRequestTracker, LMCacheMPWorkerMetadata
from vllm.distributed.kv_transfer import get_kv_transfer_group
from vllm.distributed.kv_transfer.kv_connector.v1.base import (
    KVConnectorHandshakeMetadata,
    KVConnectorTransferResults,
    KVConnectorWorkerMetadata,
)
from vllm.logger import init_logger
from vllm.v1.outputs import KVConnectorOutput
from vllm.v1.request import Request

from rangewell.lmcache import IDENTITY_MARK, PRIVATE_MARK
from rangewell.vllm.identity import model_of
from rangewell.vllm.loading import of_all_ranks
from rangewell.vllm.settings import Settings
from rangewell.vllm.watch import watched_weights

_log = init_logger("vllm.rangewell")


@dataclasses.dataclass
class Named(KVConnectorHandshakeMetadata):
    model_name: str


@dataclasses.dataclass
class Report(KVConnectorWorkerMetadata):
    """From each worker, with each step."""

    lmcaches: LMCacheMPWorkerMetadata | None
    model_name: str
    trusted: bool

    def aggregate(self, other: "Report") -> "Report":
        one, another = self.lmcaches, other.lmcaches
        both = one.aggregate(another) if one and another else one or another
        return Report(both, self.model_name, self.trusted and other.trusted)


class LMCacheMPConnector(lmcache_mp_connector.LMCacheMPConnector):
    """It keeps the name, by which vLLM labels a connector's figures."""

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self._engine = uuid.uuid4()
        self._shares = False  # Until the workers have named the model, and once its weights may have changed.
        self._loading: dict[str, list[int]] = {}
        self._spoiled_pages: set[int] = set()

    def _private_salt(self, *scope: object) -> str:
        return PRIVATE_MARK + _digest(self._engine, *scope)

    # In the scheduler.

    def set_xfer_handshake_metadata_pp_aware(self, metadata: dict[tuple[int, int], object]) -> None:
        for greeting in metadata.values():
            # MultiConnector may give us another connector's, and workers greet again after a sleep.
            if isinstance(greeting, Named) and IDENTITY_MARK not in self.scheduler_adapter.model_name:
                self.scheduler_adapter.model_name = greeting.model_name
                self._shares = True

    def _get_or_create_request_tracker(self, request: Request) -> LMCacheMPRequestTracker:
        earlier = self.request_trackers.get(request.request_id)
        tracker = super()._get_or_create_request_tracker(request)
        if tracker is earlier:  # LMCache's server holds locks under the salt that it has.
            return tracker
        adapter = request.lora_request
        if not self._shares or request.prompt_embeds is not None or (adapter and adapter.load_inplace):
            tracker.cache_salt = self._private_salt(uuid.uuid4())
            tracker.max_offload_tokens = 0  # Nobody could ever find it.
        elif adapter or request.mm_features:
            names = [feature.identifier for feature in request.mm_features]
            tuning = adapter and (adapter.lora_name, adapter.lora_int_id, adapter.lora_path)
            tracker.cache_salt = self._private_salt(tracker.cache_salt, tuning, names)
        return tracker

    def update_connector_output(self, connector_output: KVConnectorOutput) -> None:
        if (report := connector_output.kv_connector_worker_meta) is not None:
            self.scheduler_adapter.model_name, self._shares = report.model_name, report.trusted
            connector_output = dataclasses.replace(connector_output, kv_connector_worker_meta=report.lmcaches)
        super().update_connector_output(connector_output)

    # In each worker.

    def register_kv_caches(self, kv_caches: dict[str, torch.Tensor]) -> None:
        self._weights = watched_weights()
        names = of_all_ranks(self._identity())  # LMCache needs one name for them all.
        if all(names):
            path = self.worker_adapter.model_name.partition(IDENTITY_MARK)[0]
            self.worker_adapter.model_name = path + IDENTITY_MARK + _digest(*names)
        super().register_kv_caches(kv_caches)

    def _identity(self) -> str:
        """Empty if there is none. This engine may not be meant for Rangewell at all, so it isn't refused."""
        model_id = self._kv_transfer_config.get_from_extra_config("rangewell.model_id", "")
        try:
            return model_of(self._vllm_config, Settings(model_id=model_id), self._weights)
        except ValueError as error:
            _log.warning("Rangewell will keep nothing that this engine gives to LMCache: %s", error)
            return ""

    def get_handshake_metadata(self) -> Named | None:
        # Some MultiConnectors would give this to NIXL in place of its own. The first Report then serves.
        return Named(self.worker_adapter.model_name) if get_kv_transfer_group() is self else None

    def start_load_kv(self, forward_context: Any, **options: Any) -> None:
        for transfer in self._get_connector_metadata().requests:
            if transfer.direction == "RETRIEVE":
                self._loading[transfer.request_id] = transfer.op.flat_block_ids
        super().start_load_kv(forward_context, **options)

    def wait_for_save(self) -> None:
        for transfer in self._get_connector_metadata().requests:
            if transfer.direction == "STORE" and not self._weights.trusted:
                transfer.cache_salt = self._private_salt(uuid.uuid4())
        super().wait_for_save()

    def get_transfer_results(self, finished_req_ids: set[str]) -> KVConnectorTransferResults:
        results = super().get_transfer_results(finished_req_ids)
        for request_id in results.finished_recving:
            pages = self._loading.pop(request_id, [])
            if self._weights.trusted:
                continue
            if self._report_request_errors:
                results.failed_recving.add(request_id)
            else:
                self._spoiled_pages.update(pages)
        return results

    def get_block_ids_with_load_errors(self) -> set[int]:
        spoiled, self._spoiled_pages = self._spoiled_pages, set()
        return spoiled.union(super().get_block_ids_with_load_errors())

    def build_connector_worker_meta(self) -> Report:
        lmcaches = super().build_connector_worker_meta()
        return Report(lmcaches, self.worker_adapter.model_name, self._weights.trusted)


def _digest(*parts: object) -> str:
    return hashlib.blake2b(repr(parts).encode(), digest_size=16).hexdigest()

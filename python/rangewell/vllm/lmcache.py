"""LMCache's own connector for vLLM, with keys that say which engines may share their state.

LMCache's keys hold the model's path, the tokens and `cache_salt`. This adds the model's identity to the
path. A request whose state depends on anything more gets a salt that no other engine has, and that
rangewell.lmcache keeps out of the pool. Other salts stay as they are, since LMCache's quotas go by them.
"""

import contextlib
import dataclasses
import hashlib
import itertools
import uuid
from typing import Any

import torch
from lmcache.integration.vllm import lmcache_mp_connector
from lmcache.integration.vllm.lmcache_mp_metadata import LMCacheMPRequestTracker, LMCacheMPWorkerMetadata
from vllm.distributed.kv_transfer import get_kv_transfer_group
from vllm.distributed.kv_transfer.kv_connector.v1.base import (
    KVConnectorHandshakeMetadata,
    KVConnectorMetadata,
    KVConnectorTransferResults,
    KVConnectorWorkerMetadata,
)
from vllm.logger import init_logger
from vllm.v1.core.kv_cache_manager import KVCacheBlocks, KVCacheManager
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.outputs import KVConnectorOutput
from vllm.v1.request import Request

from rangewell.lmcache import IDENTITY_MARK, PRIVATE_MARK
from rangewell.vllm import pauses
from rangewell.vllm.identity import kernels_of, model_of
from rangewell.vllm.lmcache_pages import Copies, HeldPages, has_pages_from
from rangewell.vllm.loading import of_all_ranks
from rangewell.vllm.origins import Origins
from rangewell.vllm.prompts import offload_limit
from rangewell.vllm.settings import Settings, state_beyond_the_prefix
from rangewell.vllm.watch import watched_weights

_log = init_logger("vllm.rangewell")

_KEEPS_NOTHING = "Rangewell will keep nothing that this engine gives to LMCache: %s"


@dataclasses.dataclass
class Named(KVConnectorHandshakeMetadata):
    model_name: str


@dataclasses.dataclass
class Report(KVConnectorWorkerMetadata):
    """From each worker, with each step."""

    lmcaches: LMCacheMPWorkerMetadata | None
    model_name: str
    trusted: bool
    busy_pages: set[int]

    def aggregate(self, other: "Report") -> "Report":
        one, another = self.lmcaches, other.lmcaches
        both = one.aggregate(another) if one and another else one or another
        return Report(
            both, self.model_name, self.trusted and other.trusted, self.busy_pages | other.busy_pages
        )


class LMCacheMPConnector(lmcache_mp_connector.LMCacheMPConnector):
    """It keeps the name, by which vLLM labels a connector's figures."""

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self._engine = uuid.uuid4()
        self._shares = False  # Until the workers have named the model, and once its weights may have changed.
        self._yet_to_run: set[str] = set()  # In the scheduler, waiting requests that were given pages.
        self._retrieving: set[str] = set()  # Those whose load has yet to end, whichever connector's it is.
        self._left_early: set[str] = set()  # Those that ended meanwhile, until LMCache says that it is done.
        self._storing: set[str] = set()  # Other ended requests, which keep their pages until then.
        self._loading: dict[str, list[int]] = {}
        self._spoiled_pages: set[int] = set()

    def _private_salt(self, *scope: object) -> str:
        return PRIVATE_MARK + _digest(self._engine, *scope)

    # In the scheduler.

    def bind_kv_cache_manager(self, kv_cache_manager: KVCacheManager) -> None:
        super().bind_kv_cache_manager(kv_cache_manager)
        self._origins = Origins(self._vllm_config, kv_cache_manager)
        self._held = HeldPages(kv_cache_manager.block_pool)
        self._pauses = pauses.Pauses(kv_cache_manager, self._stores_set_free)
        pauses.watch()

    def _stores_set_free(self) -> contextlib.AbstractContextManager[None]:
        cache = self._kv_cache_manager
        tables = [table for request_id in self._storing for table in cache.get_block_ids(request_id)]
        return pauses.set_free(cache.block_pool, itertools.chain(self._held, *tables))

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
        limits = offload_limit(request), tracker.max_offload_tokens  # LMCache has another name for it.
        tracker.max_offload_tokens = min(limit for limit in limits if limit is not None)
        adapter = request.lora_request
        if not self._shares or request.prompt_embeds is not None or (adapter and adapter.load_inplace):
            tracker.cache_salt = self._private_salt(uuid.uuid4())
            tracker.max_offload_tokens = 0  # Nobody could ever find it.
        elif adapter or request.mm_features:
            names = [feature.identifier for feature in request.mm_features]
            tuning = adapter and (adapter.lora_name, adapter.lora_int_id, adapter.lora_path)
            tracker.cache_salt = self._private_salt(tracker.cache_salt, tuning, names)
        return tracker

    def get_num_new_matched_tokens(
        self, request: Request, num_computed_tokens: int
    ) -> tuple[int | None, bool]:
        tracker = self._get_or_create_request_tracker(request)
        # One that has lost its load is computed at once. LMCache sees to that only if it still knows of a
        # hit of its own. Otherwise it may offer a new hit and never load it. And its lookup would send the
        # request behind others that wait for the pages which vLLM has reserved for this one.
        if request.request_id in self._yet_to_run and not tracker.num_lmcache_hit_tokens:
            return 0, False
        tokens, is_async = super().get_num_new_matched_tokens(request, num_computed_tokens)
        return tokens, is_async

    def update_state_after_alloc(
        self, request: Request, blocks: KVCacheBlocks, num_external_tokens: int
    ) -> None:
        self._origins.loads(request, num_external_tokens)
        if num_external_tokens:
            self._pauses.load_began(request)
        else:
            self._pauses.forget(request)
        self._yet_to_run.add(request.request_id)
        self._retrieving.add(request.request_id)  # Unless the coming step runs it.
        if not request.num_computed_tokens:  # MultiConnector may not have asked us about its prefix.
            self._get_or_create_request_tracker(request)
        # LMCache only appends to these. But a request loses its pages when another connector's load fails.
        self._get_request_tracker(request.request_id).allocated_block_ids.clear()
        super().update_state_after_alloc(request, blocks, num_external_tokens)

    def build_connector_meta(self, scheduler_output: SchedulerOutput) -> KVConnectorMetadata:
        """Limits the stores to known state. LMCache even counts as computed a hit that did not load."""
        self._yet_to_run.difference_update(scheduler_output.num_scheduled_tokens)
        self._retrieving.difference_update(scheduler_output.num_scheduled_tokens)
        known = self._origins.step(scheduler_output)
        trackers = [self._get_request_tracker(each) for each in scheduler_output.num_scheduled_tokens]
        limits = [tracker.max_offload_tokens for tracker in trackers]
        for tracker, limit in zip(trackers, limits, strict=True):
            is_whole = has_pages_from(self._kv_cache_manager, tracker.request_id, tracker.num_stored_tokens)
            tokens = known.get(tracker.request_id, 0) if is_whole else 0
            tracker.max_offload_tokens = tokens if limit is None else min(tokens, limit)
        metadata = super().build_connector_meta(scheduler_output)
        for tracker, limit in zip(trackers, limits, strict=True):
            tracker.max_offload_tokens = limit
        return metadata

    def request_finished(self, request: Request, block_ids: list[int]) -> tuple[bool, Any]:
        """vLLM frees a request's pages when its load ends. LMCache would free them too, perhaps before."""
        self._get_or_create_request_tracker(request)  # It may have ended before LMCache was asked about it.
        self._pauses.forget(request)
        self._yet_to_run.discard(request.request_id)
        frees_later, parameters = super().request_finished(request, block_ids)
        if frees_later and request.request_id in self._retrieving:
            self._left_early.add(request.request_id)
            return False, parameters
        if frees_later:
            self._storing.add(request.request_id)
        return frees_later, parameters

    def update_connector_output(self, connector_output: KVConnectorOutput) -> None:
        self._retrieving -= connector_output.finished_recving or set()
        self._pauses.loads_ended(connector_output.finished_recving or ())
        self._storing -= connector_output.finished_sending or set()
        if done := self._left_early & (connector_output.finished_sending or set()):
            self._left_early -= done
            connector_output.finished_sending -= done
        if (report := connector_output.kv_connector_worker_meta) is not None:
            self.scheduler_adapter.model_name, self._shares = report.model_name, report.trusted
            self._held.hold_only(report.busy_pages)
            connector_output = dataclasses.replace(connector_output, kv_connector_worker_meta=report.lmcaches)
        super().update_connector_output(connector_output)

    def has_pending_push_work(self) -> bool:
        """The engine then goes on stepping, and so hears when it has its pages back."""
        is_copying = self._held and self.scheduler_adapter.is_healthy
        return bool(super().has_pending_push_work() or is_copying or self._pauses.must_wait)

    # In each worker.

    def register_kv_caches(self, kv_caches: dict[str, torch.Tensor]) -> None:
        self._weights = watched_weights()
        self._copies = Copies(self.worker_adapter)
        names = of_all_ranks(self._identity(kv_caches))  # LMCache needs one name for them all.
        if all(names):
            path = self.worker_adapter.model_name.partition(IDENTITY_MARK)[0]
            mark = IDENTITY_MARK if self._suits_the_pool() else f"#{PRIVATE_MARK}"
            self.worker_adapter.model_name = path + mark + _digest(*names)
        super().register_kv_caches(kv_caches)

    def _suits_the_pool(self) -> bool:
        ranks = self.worker_adapter.parallel_strategy
        # LMCache numbers the ranks of each of its servers from 0. With MLA they all hold the same state.
        if ranks.n_servers > 1 and not ranks.mla_only:
            _log.warning(_KEEPS_NOTHING, "it divides its ranks among servers, which use the same keys")
        elif self._kv_cache_config.has_mamba_layers:  # That depends on a setting of the server's.
            _log.warning(_KEEPS_NOTHING, "LMCache may store recurrent state for chunks that have none")
        else:
            return True
        return False

    def _identity(self, kv_caches: dict[str, torch.Tensor]) -> str:
        """Empty if there is none. This engine may not be meant for Rangewell at all, so it isn't refused."""
        model_id = self._kv_transfer_config.get_from_extra_config("rangewell.model_id", "")
        try:
            model = model_of(self._vllm_config, Settings(model_id=model_id), self._weights)
        except ValueError as error:
            _log.warning(_KEEPS_NOTHING, error)
            return ""
        if features := [name for name, used in state_beyond_the_prefix(self._vllm_config).items() if used]:
            _log.warning(_KEEPS_NOTHING, f"with {features[0]}, a prefix's state depends on what follows it")
            return ""
        # LMCache copies a page without knowing how the layer's kernels have packed it.
        return _digest(model, *((name, kernels_of(self._vllm_config, name)) for name in sorted(kv_caches)))

    def get_handshake_metadata(self) -> Named | None:
        # Some MultiConnectors would give this to NIXL in place of its own. The first Report then serves.
        return Named(self.worker_adapter.model_name) if get_kv_transfer_group() is self else None

    def start_load_kv(self, forward_context: Any, **options: Any) -> None:
        super().start_load_kv(forward_context, **options)
        for load in self._transfers("RETRIEVE"):
            self._loading[load.request_id] = load.op.flat_block_ids
            if sent := self.worker_adapter.retrieve_futures.get(load.request_id):
                self._copies.began(*sent)

    def wait_for_save(self) -> None:
        for store in self._transfers("STORE") if not self._weights.trusted else ():
            store.cache_salt = self._private_salt(uuid.uuid4())
        super().wait_for_save()
        for store in self._transfers("STORE"):
            if future := self.worker_adapter.store_futures.get(store.request_id):
                self._copies.began(future, store.op.flat_block_ids)

    def _transfers(self, direction: str) -> list[Any]:
        return [each for each in self._get_connector_metadata().requests if each.direction == direction]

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
        return Report(
            lmcaches, self.worker_adapter.model_name, self._weights.trusted, self._copies.busy_pages()
        )


def _digest(*parts: object) -> str:
    return hashlib.blake2b(repr(parts).encode(), digest_size=16).hexdigest()

"""SGLang's storage interface, mapped onto rangewell.kv. SGLang calls it on threads of its own."""

import dataclasses
import logging
import time
from typing import Any, NoReturn

import torch
from sglang.srt import runtime_context
from sglang.srt.mem_cache.hicache_storage import (
    HiCacheStorage,
    HiCacheStorageConfig,
    HiCacheStorageExtraInfo,
    PoolName,
)
from sglang.srt.mem_cache.pool_host import HostKVCache
from sglang.srt.model_loader.utils import get_resolved_model_impl

from rangewell import kv
from rangewell.kv import rotary, settings
from rangewell.kv.link import Link, seconds_until
from rangewell.kv.throttle import ThrottledLog
from rangewell.sglang import host
from rangewell.sglang.chains import Chains
from rangewell.sglang.identity import model_of
from rangewell.sglang.metrics import Metrics
from rangewell.sglang.watch import watched_weights

_log = logging.getLogger("rangewell.sglang")

_SGLANGS_OWN_KEYS = {"backend_name", "module_path", "class_name", "interface_v1"}


@dataclasses.dataclass(frozen=True)
class Settings(settings.Settings):
    ignore_settings: list[str] = dataclasses.field(default_factory=list)


class RangewellStorage(HiCacheStorage):
    """Each batch of pages that SGLang saves becomes one object, read and written in SGLang's own memory."""

    def __init__(self, config: HiCacheStorageConfig, _options: dict[str, Any]) -> None:
        given = {key: value for key, value in config.extra_config.items() if key not in _SGLANGS_OWN_KEYS}
        self._settings = Settings.parse(given, "--hicache-storage-backend-extra-config")
        if config.pp_size * config.attn_cp_size * config.dcp_size > 1:
            raise host.refuse("pipeline or context parallelism")
        # SGLang keeps these by a token's slot, and a load would leave there those of an earlier request.
        features = runtime_context.get_exec().features
        if features.enable_return_routed_experts:
            raise host.refuse("--enable-return-routed-experts")
        if features.enable_return_indexer_topk:
            raise host.refuse("--enable-return-indexer-topk")
        model = runtime_context.process_model_config()
        fixed = rotary.fixed_up_to(model.hf_config, dynamic=get_resolved_model_impl(model) == "transformers")
        if model.context_len > fixed:
            raise host.refuse(f"this model's rotary scaling with --context-length above {fixed}")
        if runtime_context.get_memory().hicache_storage_backend is None:
            raise host.refuse("being attached to a running engine, whose weights may have changed unseen")
        self._weights = watched_weights()
        config.extra_config["interface_v1"] = 1  # SGLang then names pages in its memory, and copies nothing.
        self._config = config
        self._warnings = ThrottledLog(_log)

    def register_mem_pool_host(self, mem_pool_host: HostKVCache) -> None:
        super().register_mem_pool_host(mem_pool_host)
        self._memory, pieces = host.paged_memory(mem_pool_host)
        model = model_of(self._settings.model_id, self._settings.ignore_settings, self._weights)
        self._layout = host.layout_of(mem_pool_host, self._config, model, self._memory, pieces)
        self._policy = kv.LoadPolicy(
            self._layout.block_bytes // self._layout.block_tokens, self._settings.load_timeout
        )
        self._link = Link(self._settings, lambda pool: Chains(pool, self._layout), _log)
        ranks = {"tp_rank": self._config.tp_rank, "dp_rank": self._config.dp_rank}
        self._metrics = Metrics(self._config.enable_storage_metrics, ranks, model)

    def register_mem_host_pool_v2(self, host_pool: HostKVCache, host_pool_name: str) -> None:
        if host_pool_name != PoolName.KV:
            raise host.refuse(f"this model's '{host_pool_name}' state")

    def batch_exists(self, keys: list[str], extra_info: HiCacheStorageExtraInfo | None = None) -> int:
        """How many pages the pool holds, counted from the first."""
        if not self._weights.trusted:
            return 0
        began, found = time.monotonic(), 0
        with (
            self._warnings.guard("Rangewell could not match a prompt, so it will be computed"),
            self._link.asking("matches", began + self._settings.match_timeout) as (chains, deadline),
        ):
            match, first = self._find(chains, keys, extra_info, deadline)
            found = match.blocks - first
            if found:
                tokens = found * self._layout.block_tokens
                _log.info("Rangewell matched %d tokens, ending in %s", tokens, match.pieces[-1].key)
        self._metrics.record(
            matched_tokens=found * self._layout.block_tokens, match_seconds=time.monotonic() - began
        )
        return found

    def batch_get_v1(
        self, keys: list[str], host_indices: torch.Tensor, extra_info: HiCacheStorageExtraInfo | None = None
    ) -> list[bool]:
        began, pages, size = time.monotonic(), 0, self._layout.block_tokens
        _log.info("Rangewell is loading %d tokens", len(keys) * size)
        with (
            self._warnings.guard("Rangewell could not load a prefix, so it will be computed"),
            self._link.asking("loads", began + self._policy.timeout(len(keys) * size)) as (chains, deadline),
        ):
            match, first = self._find(chains, keys, extra_info, deadline)
            state = self._state(host_indices, first)
            good = chains.cache.load(match, state, start=first * size, timeout=seconds_until(deadline))
            pages = good // size - first if self._weights.trusted else 0  # They may have changed meanwhile.
        _log.info("Rangewell loaded %d of %d tokens", pages * size, len(keys) * size)
        loaded = pages * self._layout.block_bytes
        self._metrics.record_load(pages, loaded, time.monotonic() - began, failed=pages < len(keys))
        return [page < pages for page in range(len(keys))]

    def batch_set_v1(
        self, keys: list[str], host_indices: torch.Tensor, extra_info: HiCacheStorageExtraInfo | None = None
    ) -> list[bool]:
        # A save that has begun may go on when the weights change, since its pages were computed before.
        if not self._weights.trusted:
            return [True] * len(keys)  # SGLang would log each failure, and never counts on a page's staying.
        began, pages, done = time.monotonic(), 0, False
        with (
            self._warnings.guard("Rangewell did not save a prefix"),
            self._link.asking("saves", began + self._settings.save_timeout) as (chains, deadline),
        ):
            match, first = self._find(chains, keys, extra_info, deadline)
            state = self._state(host_indices, first)
            tokens = chains.cache.save(match.prompt, state, match=match, timeout=seconds_until(deadline))
            chains.remember(match.prompt.ids[match.blocks :])
            pages, done = tokens // self._layout.block_tokens, True
            _log.info("Rangewell saved %d new tokens of %d", tokens, len(keys) * self._layout.block_tokens)
        saved = pages * self._layout.block_bytes
        self._metrics.record_save(pages, saved, time.monotonic() - began, failed=not done)
        return [done] * len(keys)

    def exists(self, key: str) -> bool:
        return self.batch_exists([key]) == 1

    def get(self, *arguments: Any, **options: Any) -> NoReturn:
        raise NotImplementedError("SGLang calls this only for a back end that needs pages copied for it")

    set = batch_get = batch_set = get

    def clear(self) -> None:
        _log.warning("Rangewell's pool was not cleared, since other engines share it. Use a new model_id")

    def get_stats(self) -> Any:
        self._metrics.record(in_use=self._weights.trusted and not self._link.suspended)
        return self._metrics.take_transfers()

    def close(self) -> None:
        if hasattr(self, "_link"):  # SGLang also closes a back end that refused to start.
            self._link.close()

    def _find(
        self, chains: Chains, keys: list[str], extra_info: HiCacheStorageExtraInfo | None, deadline: float
    ) -> tuple[kv.Match, int]:
        """The last value is the block of the match's prompt at which `keys` begin."""
        match = chains.find(keys, (extra_info and extra_info.prefix_keys) or [], deadline)
        self._metrics.record(lookups=self._link.take_lookups())
        return match, len(match.prompt.ids) - len(keys)

    def _state(self, host_indices: torch.Tensor, first: int) -> kv.State:
        """SGLang gives a slot for each token. The blocks before `first` are neither read nor written."""
        size = self._layout.block_tokens
        return self._memory.pages([0] * first + (host_indices[::size] // size).tolist())

"""SGLang's storage interface, mapped onto rangewell.kv. SGLang calls it on threads of its own."""

import dataclasses
import logging
import time
from collections.abc import Callable
from functools import partial
from typing import Any, NoReturn, TypeAlias

import torch
from sglang.srt import runtime_context
from sglang.srt.mem_cache.hicache_storage import (
    HiCacheStorage,
    HiCacheStorageConfig,
    HiCacheStorageExtraInfo,
    PoolName,
    PoolTransfer,
    PoolTransferResult,
)
from sglang.srt.mem_cache.pool_host import HostKVCache
from sglang.srt.model_loader.utils import get_resolved_model_impl

import rangewell
from rangewell import kv
from rangewell.kv import reasons, rotary, settings
from rangewell.kv.accounts import Account, Accounts
from rangewell.kv.link import Link, seconds_until
from rangewell.kv.throttle import ThrottledLog
from rangewell.sglang import host, salts
from rangewell.sglang.chains import Chains
from rangewell.sglang.deadlines import LoadDeadlines
from rangewell.sglang.events import Events
from rangewell.sglang.identity import model_of
from rangewell.sglang.metrics import Metrics
from rangewell.sglang.saves import watched_saves
from rangewell.sglang.tails import Tails
from rangewell.sglang.watch import watched_weights

_log = logging.getLogger("rangewell.sglang")

_SGLANGS_OWN_KEYS = {"backend_name", "module_path", "class_name", "interface_v1"}

Extra: TypeAlias = HiCacheStorageExtraInfo | None
Transfer: TypeAlias = Callable[[Chains, float], int]
"""Moves pages by a deadline, and returns how many."""


@dataclasses.dataclass(frozen=True)
class Settings(settings.Settings):
    ignore_settings: list[str] = dataclasses.field(default_factory=list)
    local_node: str = ""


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
        if runtime_context.get_serving().enable_streaming_session:
            raise host.refuse("--enable-streaming-session, whose second turn ends SGLang beside any back end")
        model = runtime_context.process_model_config()
        fixed = rotary.fixed_up_to(model.hf_config, dynamic=get_resolved_model_impl(model) == "transformers")
        if model.context_len > fixed:
            raise host.refuse(f"this model's rotary scaling with --context-length above {fixed}")
        if runtime_context.get_memory().hicache_storage_backend is None:
            raise host.refuse("being attached to a running engine, whose weights may have changed unseen")
        self._weights = watched_weights()
        self._saves = watched_saves()
        self._arrivals = salts.watch()
        # State from a prefill engine or an external cache may be of other weights, and SGLang does not tell
        # which pages hold that, or were computed on top of it.
        self._knows_origins = not (
            runtime_context.get_disagg().disaggregation_mode == "decode"
            or runtime_context.get_memory().enable_unified_cache_external_linker
        )
        config.extra_config["interface_v1"] = 1  # SGLang then names pages in its memory, and copies nothing.
        self._config = config
        self.longest_transfer = max(
            self._settings.save_timeout, self._settings.match_timeout + self._settings.load_timeout
        )
        self._events: Events | None = None
        self._tails: dict[str, Tails] = {}
        self._warnings = ThrottledLog(_log)

    def register_mem_pool_host(self, mem_pool_host: HostKVCache) -> None:
        super().register_mem_pool_host(mem_pool_host)
        self._pieces = host.pieces_of(mem_pool_host)
        self._memory = kv.PagedMemory(self._pieces)
        model = model_of(self._settings.model_id, self._settings.ignore_settings, self._weights)
        self._layout = host.layout_of(mem_pool_host, self._config, model, PoolName.KV)
        token_bytes = self._layout.block_bytes // self._layout.block_tokens
        self._deadlines = LoadDeadlines(kv.LoadPolicy(token_bytes, self._settings.load_timeout).timeout)
        chains = partial(Chains, layout=self._layout, code_bf16=self._settings.code_bf16)
        self._link = Link(self._settings, chains, _log)
        self._metrics = Metrics(self._config, model)
        self._accounts = Accounts(self._link.pool, self._count_miss, self._settings.match_timeout, _log)
        self._shut_out = False
        # The first rank's pages stand for those of the others, which SGLang then doesn't ask.
        self.kv_event_shard = self._config.tp_rank
        self.publishes_kv_events = bool(runtime_context.get_observability().kv_events_config)
        if self.publishes_kv_events and self.kv_event_shard == 0:
            self._events = Events(self._settings, self._settings.local_node, self._layout)

    def register_mem_host_pool_v2(self, host_pool: HostKVCache, host_pool_name: str) -> None:
        if host_pool_name in (PoolName.SWA, PoolName.MAMBA):
            layout = host.layout_of(host_pool, self._config, self._layout.model, host_pool_name)
            self._tails[host_pool_name] = Tails(
                layout, host.pieces_of(host_pool), host_pool.page_size, self._saves
            )
        elif host_pool_name != PoolName.KV:
            raise host.refuse(f"this model's '{host_pool_name}' state")

    def batch_exists(self, keys: list[str], extra_info: Extra = None) -> int:
        """How many pages the pool holds, counted from the first."""
        return int(self.batch_exists_v2(keys, [], extra_info).kv_hit_pages)

    def batch_exists_v2(
        self, keys: list[str], pool_transfers: list[PoolTransfer] | None = None, extra_info: Extra = None
    ) -> PoolTransferResult:
        """The same, and after which of those pages the windows and recurrent layers can resume."""
        result, began = PoolTransferResult.empty(), time.monotonic()
        account = self._account_of(keys, extra_info)
        if not self._weights.trusted:
            account.miss(reasons.OFF, account.prompt)
            self._accounts.settle(account)
            return result
        failures: list[Exception] = []
        reason = ""
        with (
            self._warnings.guard(
                "Rangewell could not match a prompt, so it will be computed", failures.append
            ),
            self._link.asking("matches", began + self._settings.match_timeout) as (chains, deadline),
        ):
            match, first = self._find(chains, keys, extra_info, deadline)
            reason, account.missing_key = match.reason, match.missing_key
            held = {PoolName.KV: match.blocks - first}
            ends = set(range(1, held[PoolName.KV] + 1))
            last_key = match.pieces[-1].key if ends else ""
            for transfer in pool_transfers or ():
                tails, pages = self._tails_for(transfer, extra_info), keys[: max(ends, default=0)]
                own = tails.ends(chains.pool, pages, len(transfer.keys or ()) or 1, deadline)
                held[transfer.name] = max(own, default=0)
                ends &= own
                last_key = tails.last_key(keys[: max(ends)]) if ends else ""
            result = PoolTransferResult(max(ends, default=0), held, sorted(ends))
        tokens = account.matched = result.kv_hit_pages * self._layout.block_tokens
        reason = reasons.reason_of(failures[0]) if failures else reason
        self._shut_out = reasons.shuts_out(reason, failures)
        account.miss(reason or reasons.NEW, account.prompt - tokens)
        account.match_seconds = time.monotonic() - began
        self._accounts.settle(account)
        if tokens:
            self._deadlines.matched(_details(extra_info).get("request_id"), tokens)
            _log.info("Rangewell matched %d tokens, ending in %s", tokens, last_key)
        self._metrics.record(
            matched_tokens=tokens, match_seconds=time.monotonic() - began, lookups=self._link.take_lookups()
        )
        return result

    def batch_get_v1(
        self, keys: list[str], host_indices: torch.Tensor, extra_info: Extra = None
    ) -> list[bool]:
        size, account, began = self._layout.block_tokens, self._account_of(keys, extra_info), time.monotonic()
        why = [reasons.TIMEOUT]

        def failed(error: Exception) -> None:
            why.append(reasons.reason_of(error, was_there=True))

        def load(chains: Chains, deadline: float) -> int:
            match, first = self._find(chains, keys, extra_info, deadline)
            why.append(reasons.EVICTED if match.reason == reasons.NEW else match.reason or reasons.TIMEOUT)
            account.matched, account.missing_key = match.tokens - first * size, match.missing_key
            self._accounts.loading(account, [piece for piece in match.pieces if piece.stop > first])
            state = self._memory.pages([0] * first + self._rows(host_indices))
            good = chains.cache.load(
                match, state, start=first * size, timeout=seconds_until(deadline), on_failure=failed
            )
            self._tell_routers(match.prompt, keys, extra_info)
            return good // size - first

        _log.info("Rangewell is loading %d tokens", len(keys) * size)
        loaded = self._load(self._layout, len(keys), extra_info, load)
        _log.info("Rangewell loaded %d of %d tokens", sum(loaded) * size, len(keys) * size)
        account.loaded, account.load_seconds = sum(loaded) * size, time.monotonic() - began
        account.miss(why[-1] if self._weights.trusted else reasons.OFF, account.prompt - account.loaded)
        self._accounts.settle(account)
        return loaded

    def batch_get_v2(self, transfers: list[PoolTransfer], extra_info: Extra = None) -> dict[str, list[bool]]:
        def load(transfer: PoolTransfer, chains: Chains, deadline: float) -> int:
            self._tails_for(transfer, extra_info).load(
                chains.pool, transfer.keys, transfer.host_indices, deadline
            )
            return len(transfer.keys)

        return {
            each.name: self._load(
                self._tails[each.name].layout, len(each.keys or ()), extra_info, partial(load, each)
            )
            for each in transfers
        }

    def batch_set_v1(
        self, keys: list[str], host_indices: torch.Tensor, extra_info: Extra = None
    ) -> list[bool]:
        size = self._layout.block_tokens

        def save(chains: Chains, deadline: float) -> int:
            match, first = self._find(chains, keys, extra_info, deadline)
            pieces, rows = self._saves.to_send(self._pieces, self._rows(host_indices)[match.blocks - first :])
            memory = self._memory if pieces is self._pieces else kv.PagedMemory(pieces)
            state = memory.pages([0] * match.blocks + rows)
            tokens = chains.cache.save(
                match.prompt,
                state,
                match=match,
                timeout=seconds_until(deadline),
                _arrived=self._arrivals.earliest(keys),
            )
            chains.remember(match.prompt.ids[match.blocks :])
            _log.info("Rangewell saved %d new tokens of %d", tokens, len(keys) * size)
            self._tell_routers(match.prompt, keys, extra_info)
            return tokens // size

        return self._save(self._layout, len(keys), save)

    def batch_set_v2(self, transfers: list[PoolTransfer], extra_info: Extra = None) -> dict[str, list[bool]]:
        def save(transfer: PoolTransfer, chains: Chains, deadline: float) -> int:
            return self._tails_for(transfer, extra_info).save(
                chains.pool,
                transfer.keys,
                transfer.host_indices,
                deadline,
                self._arrivals.earliest(transfer.keys),
            )

        return {
            each.name: self._save(self._tails[each.name].layout, len(each.keys or ()), partial(save, each))
            for each in transfers
        }

    def exists(self, key: str) -> bool:
        return self.batch_exists([key]) == 1

    def get(self, *arguments: Any, **options: Any) -> NoReturn:
        raise NotImplementedError("SGLang calls this only for a back end that needs pages copied for it")

    set = batch_get = batch_set = get

    def clear(self) -> None:
        _log.warning("Rangewell's pool was not cleared, since other engines share it. Use a new model_id")

    def get_stats(self) -> Any:
        self._metrics.record(in_use=self._weights.trusted and not (self._link.suspended or self._shut_out))
        return self._metrics.take_transfers()

    def pending_kv_events(self) -> int:
        if self._events and not self._weights.trusted:
            self._events.withdraw()
        return self._events.waiting if self._events else 0

    def take_kv_events(self) -> list[Any]:
        return self._events.take() if self._events else []

    def close(self) -> None:
        if self._events:
            self._events.close()
        if hasattr(self, "_link"):  # SGLang also closes a back end that refused to start.
            self._accounts.close()
            self._link.close()

    def _account_of(self, keys: list[str], extra_info: Extra) -> Account:
        """SGLang asks only about the pages that it lacks, so an account is of one call."""
        return Account(str(_details(extra_info).get("request_id", "")), len(keys) * self._layout.block_tokens)

    def _count_miss(self, reason: str, tokens: int) -> None:
        if self._config.tp_rank == 0:  # Every rank is asked about the same tokens.
            self._metrics.record_miss(reason, tokens)

    def _tails_for(self, transfer: PoolTransfer, extra_info: Extra) -> Tails:
        return self._tails[transfer.name].under(salts.prefix_in(_details(extra_info)))

    def _tell_routers(self, prompt: kv.Prompt, keys: list[str], extra_info: Extra) -> None:
        if self._events and (described := _details(extra_info).get("kv_event_metadata")):
            self._events.used(prompt, keys, described)

    def _load(self, layout: kv.Layout, pages: int, extra_info: Extra, load: Transfer) -> list[bool]:
        began, good = time.monotonic(), 0
        deadline = self._deadlines.of(
            _details(extra_info).get("request_id"), pages * self._layout.block_tokens
        )
        if pages and began < deadline:
            with (
                self._warnings.guard("Rangewell could not load a prefix, so it will be computed"),
                self._link.asking("loads", deadline) as (chains, deadline),
            ):
                good = load(chains, deadline)
        good = good if self._weights.trusted else 0  # They may have changed meanwhile.
        self._metrics.record_load(good, good * layout.block_bytes, time.monotonic() - began, good < pages)
        return [page < good for page in range(pages)]

    def _save(self, layout: kv.Layout, pages: int, save: Transfer) -> list[bool]:
        # A save that has begun may go on when the weights change, since its pages were computed before.
        if not pages or not self._knows_origins or not self._weights.trusted:
            return [True] * pages  # SGLang would log each failure, and never counts on a page's staying.
        began, new, done = time.monotonic(), 0, False
        with self._warnings.guard("Rangewell did not save a prefix"):
            self._saves.check()
            deadline = (self._saves.queued_at or began) + self._settings.save_timeout
            if began >= deadline:  # The pool was not asked, so the breaker learns nothing.
                raise rangewell.Timeout("the save's time ran out while it waited behind others")
            with self._link.asking("saves", deadline) as (chains, deadline):
                new, done = save(chains, deadline), True
        self._metrics.record_save(new, new * layout.block_bytes, time.monotonic() - began, not done)
        return [done] * pages

    def _find(
        self, chains: Chains, keys: list[str], extra_info: Extra, deadline: float
    ) -> tuple[kv.Match, int]:
        """The last value is the block of the match's prompt at which `keys` begin."""
        before = (extra_info and extra_info.prefix_keys) or []
        match = chains.find(keys, before, deadline, salts.prefix_in(_details(extra_info)))
        self._metrics.record(lookups=self._link.take_lookups())
        return match, len(match.prompt.ids) - len(keys)

    def _rows(self, host_indices: torch.Tensor) -> list[int]:
        """SGLang gives a slot for each token. A prompt's earlier blocks are neither read nor written."""
        size = self._layout.block_tokens
        return list((host_indices[::size] // size).tolist())


def _details(extra_info: Extra) -> dict[str, Any]:
    return (extra_info and extra_info.extra_info) or {}

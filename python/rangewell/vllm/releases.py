"""All that differs between vLLM's releases. Each difference is probed for, and never told by a number."""

import dataclasses
import functools
import inspect
from typing import Any


@dataclasses.dataclass(frozen=True)
class CacheGroup:
    """Layers that share a table of pages."""

    layer_names: list[str]
    block_tokens: int
    manager: str  # The name of the class that decides which pages the group keeps, and so its kind.
    reach: int | None  # For a sliding window or a chunk, how many earlier tokens a token may need.
    stored: bool  # Otherwise vLLM rebuilds it after any hit, as it does a ring for each request.
    reachable: bool  # Whether a connector can fill it, if it has to.


def keep_block_size(config: Any) -> None:
    """Call this in the scheduler, once the cache has been laid out.

    On a CPU, 0.32 goes back to its default block size after that, unless the user chose one. It would then
    stop prefills at tokens where no recurrent state can be kept, and no such model would ever get a hit.
    """
    config.cache_config.user_specified_block_size = True


def cache_groups(cache: Any) -> list[CacheGroup]:
    """From vLLM's KVCacheConfig."""
    groups = []
    for index, group in enumerate(cache.kv_cache_groups):
        if hasattr(group, "manager_config"):  # From 0.35 on, vLLM describes the group.
            tokens, manager, options = group.block_size, group.manager_cls, group.manager_config.params
            cacheable = group.prefix_cacheable
        else:  # Before that, its layers.
            from vllm.v1.kv_cache_interface import iter_layer_specs
            from vllm.v1.kv_cache_spec_registry import KVCacheSpecRegistry

            options = next(iter(iter_layer_specs(group.kv_cache_spec)))
            tokens, manager = options.block_size, KVCacheSpecRegistry.get_manager_class(options, group.role)
            cacheable = group.kv_cache_spec.prefix_cacheable
        span = getattr(options, "sliding_window", None) or getattr(options, "attention_chunk_size", None)
        # Several draft layers go back over the last few tokens, and so need a longer window.
        reach = span and span - 1 + getattr(options, "extra_retained_tokens", 0)
        stored = index in cache.prefix_cacheable_group_ids
        reachable = not group.host_resident and (stored or not cacheable)
        groups.append(CacheGroup(group.layer_names, tokens, manager.__name__, reach, stored, reachable))
    return groups


def filters_experts(parallel: Any) -> bool:
    """Whether the loader may skip other ranks' experts."""
    if parallel.enable_eplb and (parallel.enable_elastic_ep or not _filters_under_eplb()):
        return False
    return bool(parallel.enable_expert_parallel and parallel.enable_ep_weight_filter)


def _filters_under_eplb() -> bool:
    """As it does from 0.34 on."""
    from vllm.model_executor.model_loader import ep_weight_filter

    return hasattr(ep_weight_filter, "compute_eplb_local_expert_ids")


def hashes_cover_drafts(config: Any) -> bool:
    """A draft model's state at one token depends on the next. Whether a block's hash has those.

    0.33 has such hashes, but not beside a connector, and 0.34 can be told to do without them.
    """
    drafts = config.speculative_config
    if drafts is None or drafts.method in ("ngram", "ngram_gpu", "suffix"):
        return True
    depends = getattr(getattr(drafts, "speculator_config", None), "draft_kv_depends_on_lookahead", True)
    return hashed_lookahead(config) > 0 or not depends


def hashed_lookahead(config: Any) -> int:
    """How many tokens after a block its hash covers."""
    return int(getattr(config, "num_hash_lookahead_tokens", 0))


def lookahead(config: Any) -> int:
    """How many later tokens the state at one token depends on."""
    return int(max(hashed_lookahead(config), config.num_prefill_lookahead_tokens))


def ignores_connectors(request: Any) -> bool:
    """Whether vLLM will run the request at once, whatever a connector says of its prefix."""
    skips = getattr(request, "skip_reading_external_kv", None)
    return bool(request.skip_reading_prefix_cache if skips is None else skips)


def pages_to_compute(cache: Any, request: Any) -> int:
    """What vLLM's KVCacheManager would want to have free, to compute the request from its first token."""
    count = cache.coordinator.get_num_blocks_to_allocate
    newer = {"prefill_end": request.num_tokens, "num_prompt_tokens": request.num_prompt_tokens}
    pages: int = count(
        request_id="rangewell: one that has no pages",
        num_tokens=request.num_tokens,
        new_computed_blocks=cache.empty_kv_cache_blocks.blocks,
        num_encoder_tokens=0,
        total_computed_tokens=0,
        num_local_computed_tokens=0,
        num_tokens_main_model=request.num_tokens,
        apply_admission_cap=True,
        **{name: value for name, value in newer.items() if name in _parameters(count.__func__)},
    )
    return pages


@functools.cache
def _parameters(function: Any) -> frozenset[str]:
    return frozenset(inspect.signature(function).parameters)

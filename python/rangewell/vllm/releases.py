"""The releases of vLLM that the connector knows, and all that differs between them."""

import dataclasses
from typing import Any

import vllm

from rangewell.kv.settings import refuse_unknown_release

KNOWN = ("0.32", "0.36")


@dataclasses.dataclass(frozen=True)
class CacheGroup:
    """Layers that share a table of pages."""

    layer_names: list[str]
    block_tokens: int
    manager: str  # The name of the class that decides which pages the group keeps, and so its kind.
    reach: int | None  # For a sliding window or a chunk, how many earlier tokens a token may need.
    stored: bool  # Otherwise vLLM rebuilds it after any hit, as it does a ring for each request.
    reachable: bool  # Whether a connector can fill it, if it has to.


def refuse_unknown() -> None:
    refuse_unknown_release("vLLM", vllm.__version__, KNOWN)


def keep_block_size(config: Any) -> None:
    """Call this in the scheduler, once the cache has been laid out.

    On a CPU, 0.32 goes back to its default block size after that, unless the user chose one. It would then
    stop prefills at tokens where no recurrent state can be kept, and no such model would ever get a hit.
    """
    if vllm.__version__.startswith("0.32."):
        config.cache_config.user_specified_block_size = True


def cache_groups(cache: Any) -> list[CacheGroup]:
    """From vLLM's KVCacheConfig."""
    groups = []
    for index, group in enumerate(cache.kv_cache_groups):
        if hasattr(group, "manager_config"):  # 0.36 describes the group.
            tokens, manager, options = group.block_size, group.manager_cls, group.manager_config.params
            cacheable = group.prefix_cacheable
        else:  # 0.32 describes its layers.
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
    """Whether the loader may skip other ranks' experts. Under EPLB only 0.36 does, unless EP is elastic."""
    if parallel.enable_eplb and (vllm.__version__.startswith("0.32.") or parallel.enable_elastic_ep):
        return False
    return bool(parallel.enable_expert_parallel and parallel.enable_ep_weight_filter)


def hashes_cover_drafts(config: Any) -> bool:
    """A draft model's state at one token depends on the next. Only 0.36 puts those in a block's hash."""
    drafts = config.speculative_config
    stateless = drafts is None or drafts.method in ("ngram", "ngram_gpu", "suffix")
    return stateless or not vllm.__version__.startswith("0.32.")


def lookahead(config: Any) -> int:
    """How many later tokens the state at one token depends on."""
    if vllm.__version__.startswith("0.32."):
        return 0
    return int(max(config.num_hash_lookahead_tokens, config.num_prefill_lookahead_tokens))


def ignores_connectors(request: Any) -> bool:
    """Whether vLLM will run the request at once, whatever a connector says of its prefix."""
    older = vllm.__version__.startswith("0.32.")
    return bool(request.skip_reading_prefix_cache if older else request.skip_reading_external_kv)


def pages_to_compute(cache: Any, request: Any) -> int:
    """What vLLM's KVCacheManager would want to have free, to compute the request from its first token."""
    newer = {} if vllm.__version__.startswith("0.32.") else {"num_prompt_tokens": request.num_prompt_tokens}
    pages: int = cache.coordinator.get_num_blocks_to_allocate(
        request_id="rangewell: one that has no pages",
        num_tokens=request.num_tokens,
        new_computed_blocks=cache.empty_kv_cache_blocks.blocks,
        num_encoder_tokens=0,
        total_computed_tokens=0,
        num_local_computed_tokens=0,
        num_tokens_main_model=request.num_tokens,
        apply_admission_cap=True,
        prefill_end=request.num_tokens,
        **newer,
    )
    return pages

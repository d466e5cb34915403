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
    window: int | None
    shareable: bool  # Whether vLLM lets a connector fill it from a prefix's state.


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
        else:  # 0.32 describes its layers.
            from vllm.v1.kv_cache_interface import iter_layer_specs
            from vllm.v1.kv_cache_spec_registry import KVCacheSpecRegistry

            options = next(iter(iter_layer_specs(group.kv_cache_spec)))
            tokens, manager = options.block_size, KVCacheSpecRegistry.get_manager_class(options, group.role)
        window = getattr(options, "sliding_window", None)
        shareable = index in cache.prefix_cacheable_group_ids and not group.host_resident
        groups.append(CacheGroup(group.layer_names, tokens, manager.__name__, window, shareable))
    return groups


def pages_to_compute(cache: Any, request: Any) -> int:
    """What vLLM's KVCacheManager would want to have free, to compute the request from its first token."""
    newer = {} if vllm.__version__.startswith("0.32.") else {"num_prompt_tokens": request.num_prompt_tokens}
    return cache.coordinator.get_num_blocks_to_allocate(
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

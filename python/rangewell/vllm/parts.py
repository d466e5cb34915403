"""Divides a worker's pages into the parts that the pool stores."""

import math
from collections.abc import Sequence

import torch
from vllm.config import VllmConfig
from vllm.v1.kv_cache_interface import KVCacheConfig

from rangewell import kv
from rangewell.vllm import releases
from rangewell.vllm.identity import group_of
from rangewell.vllm.messages import Part
from rangewell.vllm.pages import Pages, as_pages, by_shape
from rangewell.vllm.settings import RECURRENT, Settings


def refuse_unshareable(config: VllmConfig, settings: Settings, groups: Sequence[releases.CacheGroup]) -> None:
    shared, own = settings.shared_tp_size, config.parallel_config.tensor_parallel_size
    if shared > 1 and shared % own:
        raise ValueError(
            f'"shared_tp_size" is {shared}, but must be a multiple of this engine\'s size, {own}'
        )
    if shared > 1 and any(group.manager == RECURRENT for group in groups):
        raise ValueError('Rangewell can\'t divide the state of recurrent layers: leave "shared_tp_size" out')


def parts_of(
    config: VllmConfig,
    settings: Settings,
    model: str,
    cache: KVCacheConfig,
    tensors: dict[str, torch.Tensor],
    tensor_rank: int,
) -> dict[Part, kv.PagedMemory]:
    """`tensors` has each layer's state. A stage of a pipeline has some layers, or none, of each group."""
    rank = tensor_rank // cache.kv_tp_replicas
    ranks = config.parallel_config.tensor_parallel_size // cache.kv_tp_replicas
    parts = {}
    for table, group in enumerate(releases.cache_groups(cache)):
        layers = {name: tensors[name] for name in group.layer_names if group.stored}
        for pages in by_shape(as_pages(layers, cache.num_blocks)):
            shares = _by_heads(config, pages, max(settings.shared_tp_size // ranks, 1))
            for index, share in enumerate(shares, rank * len(shares)):
                part = Part(group_of(config, model, group, share, index, ranks * len(shares)), table)
                parts[part] = kv.PagedMemory(list(share.values()))
    return parts


def _by_heads(config: VllmConfig, pages: Pages, ranks: int) -> list[Pages]:
    """As so many ranks would hold them. Where ranks outnumber heads, those that would be equal are one."""
    name, first = next(iter(pages.items()))
    heads = getattr(config.compilation_config.static_forward_context[name], "num_kv_heads", 1)
    count = math.gcd(ranks, heads)
    if count == 1:
        return [pages]
    if first.ndim != 5 or first.shape[2] != heads:  # Page, kernel's block, head, token, byte.
        raise ValueError(
            f'Rangewell can\'t find the heads in the pages of {name}: leave "shared_tp_size" out'
        )
    return [{name: each.chunk(count, dim=2)[index] for name, each in pages.items()} for index in range(count)]

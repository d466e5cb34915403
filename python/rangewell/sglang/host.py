"""Describes SGLang's pool of pages in host memory: where each lies, and how its bytes are packed."""

import json

import torch
from sglang.srt.mem_cache.hicache_storage import HiCacheStorageConfig, PoolName
from sglang.srt.mem_cache.pool_host import HostKVCache
from sglang.srt.mem_cache.pool_host.mamba import MambaPoolHost
from sglang.srt.mem_cache.pool_host.mha import MHATokenToKVPoolHost
from sglang.srt.mem_cache.pool_host.mla import MLATokenToKVPoolHost

from rangewell import kv

_LAYOUTS = ("layer_first", "page_first", "page_first_direct")


def refuse(feature: str) -> ValueError:
    return ValueError(
        f"Rangewell's back end does not support {feature}: change that, or leave the back end out"
    )


def pieces_of(host: HostKVCache) -> list[torch.Tensor]:
    """Views of SGLang's own memory as bytes, each with a row for each page."""
    if type(host) is MambaPoolHost:
        return [piece.view(torch.uint8) for piece in host.kv_buffer]
    if type(host) not in (MHATokenToKVPoolHost, MLATokenToKVPoolHost):
        raise refuse(f"the state that this model keeps in SGLang's {type(host).__name__}")
    if host.layout not in _LAYOUTS:
        raise refuse(f"--hicache-mem-layout {host.layout}, only {', '.join(_LAYOUTS)}")
    # Keys and values lie apart, unless MLA has compressed them into one.
    pieces = list(host.kv_buffer) if type(host) is MHATokenToKVPoolHost else [host.kv_buffer]
    if host.layout == "layer_first":
        pieces = [layer for piece in pieces for layer in piece]
    if host.layout != "page_first_direct":  # It alone has a row for each page, and not for each token.
        pieces = [piece.unflatten(0, (-1, host.page_size)) for piece in pieces]
    return [piece.view(torch.uint8) for piece in pieces]


def layout_of(host: HostKVCache, config: HiCacheStorageConfig, model: str, name: str) -> kv.Layout:
    """`name` is SGLang's for that pool."""
    pieces = pieces_of(host)
    # With MLA all ranks hold the same attention state, and SGLang has one of them save it.
    alike = config.is_rank_replicated and name != PoolName.MAMBA
    layers = len(pieces) if name == PoolName.KV else 1  # The pieces of a recurrent state differ in size.
    shapes = [list(piece.shape[1:]) for piece in pieces]
    return kv.Layout(
        model=model,
        dtype=str(host.dtype),
        layers=layers,
        bytes_per_token=sum(piece[0].numel() for piece in pieces) // layers // host.page_size,
        block_tokens=host.page_size,
        rank=0 if alike else config.tp_rank,
        ranks=1 if alike else config.tp_size,
        packing=json.dumps([name, host.layout, host.storage_format_tag, shapes]),
    )

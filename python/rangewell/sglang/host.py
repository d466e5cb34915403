"""Describes SGLang's pool of pages in host memory: where each lies, and how its bytes are packed."""

import json

import torch
from sglang.srt.mem_cache.hicache_storage import HiCacheStorageConfig
from sglang.srt.mem_cache.pool_host import HostKVCache
from sglang.srt.mem_cache.pool_host.mha import MHATokenToKVPoolHost
from sglang.srt.mem_cache.pool_host.mla import MLATokenToKVPoolHost

from rangewell import kv

_LAYOUTS = ("layer_first", "page_first", "page_first_direct")


def refuse(feature: str) -> ValueError:
    return ValueError(
        f"Rangewell's back end does not support {feature}: change that, or leave the back end out"
    )


def paged_memory(host: HostKVCache) -> tuple[kv.PagedMemory, int]:
    """Views of SGLang's own memory, and how many separate pieces a page has in it."""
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
    return kv.PagedMemory([piece.view(torch.uint8) for piece in pieces]), len(pieces)


def layout_of(
    host: HostKVCache, config: HiCacheStorageConfig, model: str, memory: kv.PagedMemory, pieces: int
) -> kv.Layout:
    alike = config.is_rank_replicated  # With MLA all ranks hold the same, and SGLang has one of them save it.
    return kv.Layout(
        model=model,
        dtype=str(host.dtype),
        layers=pieces,
        bytes_per_token=memory.page_bytes // host.page_size,
        block_tokens=host.page_size,
        rank=0 if alike else config.tp_rank,
        ranks=1 if alike else config.tp_size,
        packing=json.dumps([host.layout, host.storage_format_tag]),
    )

"""An SGLang plug-in that lets its hierarchical cache run on a CPU. Nothing here touches a storage back end.

SGLang pins its host memory, and copies pages between the device and the host with GPU kernels. And its
plain attention can run MLA only in the form that decoding uses.
"""

import contextlib
import copy
import os
import sys
import time
import types
from collections.abc import Callable

import torch
import triton.language as tl
from sglang.kernels.ops.attention.fla import chunk_delta_h, op
from sglang.srt.arg_groups import mamba_hook, platform_hook
from sglang.srt.layers.attention.torch_native_backend import IdSpaceKind, TorchNativeAttnBackend
from sglang.srt.managers.cache_controller import HiCacheController
from sglang.srt.mem_cache.hybrid_cache.hybrid_cache_controller import HybridCacheController
from sglang.srt.mem_cache.pool_host import HostKVCache
from sglang.srt.mem_cache.pool_host.mamba import MambaPoolHost
from sglang.srt.mem_cache.pool_host.mha import MHATokenToKVPoolHost
from sglang.srt.mem_cache.pool_host.mla import MLATokenToKVPoolHost
from sglang.srt.models.deepseek_common.attention_backend_handler import (
    AttentionBackendRegistry,
    AttnForwardMethod,
)
from sglang.srt.platforms.interface import SRTPlatform
from triton.runtime import Autotuner


def patch() -> None:
    HostKVCache.pin_memory = property(lambda _: False, lambda *_: None)
    torch.Tensor.pin_memory = lambda tensor: tensor  # Its LoRA layers pin their small tables too.
    torch.tensor, torch.zeros = _unpinned(torch.tensor), _unpinned(torch.zeros)
    HiCacheController.move_indices = lambda _, host_slots, device_slots: (host_slots, device_slots)
    for host in (MHATokenToKVPoolHost, MLATokenToKVPoolHost):
        host.load_to_device_per_layer = _load
        host.backup_from_device_all_layer = _back_up
    AttentionBackendRegistry.register("torch_native", lambda *_: AttnForwardMethod.MLA)
    for name in ("forward_extend", "forward_decode"):
        setattr(TorchNativeAttnBackend, name, _with_window_slots(getattr(TorchNativeAttnBackend, name)))
    _let_triton_interpret()
    mamba_hook._platform_supports_mamba_cache_extra_buffer = lambda: True
    # From 1.0.2 on, a platform is asked about these, and only ARM is left the kernels that Triton interprets.
    platform_hook.is_host_cpu_arm64 = lambda: True
    SRTPlatform.supports_linear_attn_extra_buffer = SRTPlatform.supports_speculative_algorithm = (
        lambda *_: True
    )
    MambaPoolHost._copy_tensor_pf_lf = staticmethod(_load_recurrent)
    MambaPoolHost._copy_tensor_all_layers_lf_pf = staticmethod(_back_up_recurrent)

    # The tests break the pool between a match and its load, and let matches and saves queue up.
    HiCacheController._page_transfer = _held_by("HOLD_LOADS", HiCacheController._page_transfer)
    HybridCacheController._page_backup = _held_by("HOLD_SAVES", HybridCacheController._page_backup)
    HybridCacheController._storage_hit_query = _held_by(
        "HOLD_MATCHES", HybridCacheController._storage_hit_query
    )


def _held_by(variable: str, transfer: Callable[..., object]) -> Callable[..., object]:
    """Transfers wait for as long as the file exists that this variable names."""

    def transfer_when_allowed(*arguments: object) -> object:
        if os.path.exists(os.environ[variable]):
            print(f"Rangewell is held by {variable}", flush=True)
        while os.path.exists(os.environ[variable]):
            time.sleep(0.01)
        return transfer(*arguments)

    return transfer_when_allowed


def _with_window_slots(forward):
    """The plain attention writes a window's state to that pool's slots, but reads it from the full pool's."""

    def translated(backend, q, k, v, layer, batch, *arguments, **options):
        if backend.use_sliding_window_kv_pool and (layer.sliding_window_size or -1) > -1:
            slots = backend.req_to_token_pool.req_to_token[:, : batch.seq_lens.max()].long()
            backend = copy.copy(backend)
            own = backend.runner_ids.ids_in(IdSpaceKind.SLIDING_WINDOW, slots.flatten()).view(slots.shape)
            backend.req_to_token_pool = types.SimpleNamespace(req_to_token=own)
        return forward(backend, q, k, v, layer, batch, *arguments, **options)

    return translated


def _let_triton_interpret() -> None:
    """Under TRITON_INTERPRET=1, the kernels of recurrent layers then run in NumPy."""
    torch.cpu.device = contextlib.nullcontext
    Autotuner._bench = lambda *_, **__: [0.0]
    chunk_delta_h.range = lambda count: (count * 0 + each for each in range(count))  # It wants tensors.
    # The interpreter swaps the functions in Triton's modules, and misses other names for them.
    for module in [op, *(each for name, each in sys.modules.items() if ".attention.fla." in name)]:
        for name in ("exp", "exp2", "log", "log2", "gather"):
            if getattr(module, name, None) is getattr(tl, name):
                setattr(module, name, lambda *arguments, name=name: getattr(tl, name)(*arguments))


def _unpinned(make):
    return lambda *arguments, pin_memory=False, **options: make(*arguments, **options)


def _copies(host, device, layer: int, slots):
    """For keys and then values, or for MLA's one state: the host's tensor, an index in it, the device's."""
    if isinstance(host, MLATokenToKVPoolHost):
        pairs = [(host.kv_buffer, device.kv_buffer[layer])]
    else:
        pairs = zip(host.kv_buffer, (host.device_k_buffers[layer], host.device_v_buffers[layer]), strict=True)
    index = {
        "layer_first": (layer, slots),
        "page_first": (slots, layer),
        "page_first_direct": (slots // host.page_size, layer, slots % host.page_size),
    }[host.layout]
    return [(in_host, index, on_device) for in_host, on_device in pairs]


def _load(host, device, host_slots, device_slots, layer, *_, **__) -> None:
    for in_host, index, on_device in _copies(host, device, layer, host_slots):
        on_device[device_slots] = in_host[index]


def _back_up(host, device, host_slots, device_slots, *_, **__) -> None:
    for layer in range(host.layer_num):
        for in_host, index, on_device in _copies(host, device, layer, host_slots):
            in_host[index] = on_device[device_slots]


def _load_recurrent(src, dst, src_indices, dst_indices, layer_id: int, **_) -> None:
    dst[dst_indices] = src[src_indices, layer_id, 0]


def _back_up_recurrent(src_layers, dst, src_indices, dst_indices, **_) -> None:
    for index, layer in enumerate(src_layers):
        dst[dst_indices, index, 0] = layer[src_indices]

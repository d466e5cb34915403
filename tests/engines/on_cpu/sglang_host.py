"""An SGLang plug-in that lets its hierarchical cache run on a CPU. Nothing here touches a storage back end.

SGLang pins its host memory, and copies pages between the device and the host with GPU kernels. And its
plain attention can run MLA only in the form that decoding uses.
"""

import os
import time

import torch
from sglang.srt.managers.cache_controller import HiCacheController
from sglang.srt.mem_cache.pool_host import HostKVCache
from sglang.srt.mem_cache.pool_host.mha import MHATokenToKVPoolHost
from sglang.srt.mem_cache.pool_host.mla import MLATokenToKVPoolHost
from sglang.srt.models.deepseek_common.attention_backend_handler import (
    AttentionBackendRegistry,
    AttnForwardMethod,
)


def patch() -> None:
    HostKVCache.pin_memory = property(lambda _: False, lambda *_: None)
    torch.Tensor.pin_memory = lambda tensor: tensor  # Its LoRA layers pin their small tables too.
    torch.tensor, torch.zeros = _unpinned(torch.tensor), _unpinned(torch.zeros)
    HiCacheController.move_indices = lambda _, host_slots, device_slots: (host_slots, device_slots)
    for host in (MHATokenToKVPoolHost, MLATokenToKVPoolHost):
        host.load_to_device_per_layer = _load
        host.backup_from_device_all_layer = _back_up
    AttentionBackendRegistry.register("torch_native", lambda *_: AttnForwardMethod.MLA)

    # The tests break the pool between a match and its load. Loads wait for as long as this file exists.
    transfer = HiCacheController._page_transfer

    def transfer_when_allowed(*arguments):
        while os.path.exists(os.environ["HOLD_LOADS"]):
            time.sleep(0.01)
        return transfer(*arguments)

    HiCacheController._page_transfer = transfer_when_allowed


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

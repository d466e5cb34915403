"""Describes SGLang's pool of pages in host memory: where each lies, and all that its bytes depend on."""

import json
import logging
import os
from collections.abc import Sequence

import sglang
import torch
from sglang.kernels.ops.quantization import fp8_kernel
from sglang.srt import runtime_context
from sglang.srt.environ import envs
from sglang.srt.mem_cache.hicache_storage import HiCacheStorageConfig
from sglang.srt.mem_cache.pool_host import HostKVCache
from sglang.srt.mem_cache.pool_host.mha import MHATokenToKVPoolHost
from sglang.srt.mem_cache.pool_host.mla import MLATokenToKVPoolHost

from rangewell import kv
from rangewell.kv import identity
from rangewell.kv.weights import Weights

_log = logging.getLogger("rangewell.sglang")

_LAYOUTS = ("layer_first", "page_first", "page_first_direct")

# The settings that are no part of a model's identity. All others are: kv/identity.py says why.
_LEFT_OUT = {
    "": "serving observability disagg *._fields *._subs *._name_or_path *.name_or_path *_explicitly_set",
    "device.": "base_gpu_id gpu_id_step random_seed *watchdog_timeout sleep_on_idle use_ray numa_node gc_*",
    "exec.": "graph offload *.watermark_* *.enable_watermark *.sampling_backend *.grammar_backend",
    "lora.": "max_*_loras device_lora_eviction_policy",
    "memory.": "radix_eviction_policy* hicache_*",
    "model.": "model_path download_dir weight_loader_* weight_cache_* remote_instance_* *_port",
    "parallel.": "*_port dist_timeout dist_init_addr nnodes node_rank dp_size load_balance_method",
    "schedule.": """mem_fraction_static max_*_requests* max_total_tokens chunked_prefill_size
        max_prefill_tokens schedule_* *priority* *prefill_delayer* disable_overlap_schedule""",
    "environment.": """*_IP *_HOST *_PORT *_CONFIG_PATH *_STORAGE_PATH *_DIR *_KEY *TIMEOUT* SGLANG_LOG_*
        *_LOG_LEVEL *_RANK *_BIND SGLANG_RUN_ID""",
}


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


def model_of(model_id: str, ignore_settings: Sequence[str], weights: Weights) -> str:
    """A digest of the weights, SGLang's release, its settings and its environment variables."""
    context = runtime_context.get_context()
    model = runtime_context.get_model()
    everything = {
        **context._config_bags,  # All its groups of settings, which it has no public way to list.
        "hf_config": runtime_context.process_model_config().hf_config,
        "environment": {name: value for name, value in os.environ.items() if hasattr(envs, name)},
        "release": sglang.__version__,
        "weights": weights.name(
            model.model_path,
            model_id=model_id,
            revision=model.revision,
            loader=model.load_format if model.weight_cache_mode == "off" else "ipc_cache",
            download_dir=model.download_dir,
        ),
        "code": weights.remote_code(runtime_context.process_model_config().hf_config),
        # The keys of their pages name these adapters only by name and path.
        "adapters": [
            weights.name(adapter.lora_path, model_id=model_id)
            for adapter in runtime_context.get_lora().lora_paths or ()
        ],
        # Settings say only "fp8_e4m3", which is e4m3fnuz on some of AMD's GPUs and e4m3fn everywhere else.
        "fp8": str(fp8_kernel.fp8_dtype),
        # These two belong to groups that are otherwise left out. A hook can change what a layer computes.
        "weight_version": runtime_context.get_serving().weight_version,
        "forward_hooks": runtime_context.get_observability().forward_hooks,
        "model_id": model_id,
    }
    return identity.name_model(everything, _LEFT_OUT, ignore_settings, weights.contents, _log)

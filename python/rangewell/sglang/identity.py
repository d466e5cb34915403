"""Names all that SGLang's state depends on, other than the request."""

import logging
import math
import os

import sglang
from sglang.kernels.ops.quantization import fp8_kernel
from sglang.srt import runtime_context
from sglang.srt.distributed import parallel_state
from sglang.srt.environ import envs

from rangewell.kv import identity, rotary
from rangewell.kv.weights import Weights
from rangewell.sglang import loading

_log = logging.getLogger("rangewell.sglang")

# The settings that are no part of a model's identity. All others are: kv/identity.py says why.
_LEFT_OUT = {
    "": """serving observability disagg *._fields *._subs *._name_or_path *.name_or_path *_explicitly_set
        *._commit_hash *.context_len""",
    "device.": "base_gpu_id gpu_id_step random_seed *watchdog_timeout sleep_on_idle use_ray numa_node gc_*",
    "exec.": "graph offload *.watermark_* *.enable_watermark *.sampling_backend *.grammar_backend",
    "lora.": "max_*_loras device_lora_eviction_policy lora_paths",
    "memory.": """radix_eviction_policy* hicache_host_memory_* hicache_ratio hicache_size hicache_mamba_size
        hicache_write_policy hicache_io_backend hicache_mem_layout hicache_storage_*""",
    "model.": """model_path revision context_length download_dir weight_loader_* weight_cache_*
        remote_instance_* *_port""",
    "parallel.": """*_port dist_timeout dist_init_addr nnodes node_rank dp_size load_balance_method
        pp_max_micro_batch_size""",
    "schedule.": """mem_fraction_static max_*_requests* max_total_tokens chunked_prefill_size
        max_prefill_tokens schedule_* *priority* *prefill_delayer* disable_overlap_schedule
        max_mamba_cache_size mamba_full_memory_ratio swa_full_tokens_ratio""",
    "environment.": """*_IP *_HOST *_PORT *_CONFIG_PATH *_STORAGE_PATH *_DIR *_KEY *TIMEOUT* SGLANG_LOG_*
        *_LOG_LEVEL *_RANK *_BIND SGLANG_RUN_ID""",
}


def note_files(weights: Weights) -> None:
    """Call this before the model is made, so that a file which then changes is noticed."""
    identity.describe(_settings(), _LEFT_OUT, [], weights.contents)


def model_of(model_id: str, ignore_settings: list[str], weights: Weights) -> str:
    """A digest of the weights, SGLang's release, its settings and its environment variables."""
    model = runtime_context.process_model_config()
    everything = {
        **_settings(),
        "hf_config": model.hf_config,
        "release": sglang.__version__,
        "weights": weights.name(model_id, _of_all_ranks),
        "code": weights.remote_code(model.hf_config),
        "adapters": repr(loading.adapters),
        "length": model.context_len if math.isfinite(rotary.fixed_up_to(model.hf_config)) else None,
        # Settings say only "fp8_e4m3", which is e4m3fnuz on some of AMD's GPUs and e4m3fn everywhere else.
        "fp8": str(fp8_kernel.fp8_dtype),
        # These two belong to groups that are otherwise left out. A hook can change what a layer computes.
        "weight_version": runtime_context.get_serving().weight_version,
        "forward_hooks": runtime_context.get_observability().forward_hooks,
        "model_id": model_id,
    }
    if (
        getattr(runtime_context.get_memory(), "hicache_mamba_dtype", None) == "auto"
    ):  # As stored keys have it.
        ignore_settings = [*ignore_settings, "memory.hicache_mamba_dtype"]
    return identity.name_model(everything, _LEFT_OUT, ignore_settings, weights.contents, _log)


def _settings() -> dict[str, object]:
    return {
        **runtime_context.get_context()._config_bags,  # All its groups, which it has no public way to list.
        "environment": {name: value for name, value in os.environ.items() if hasattr(envs, name)},
    }


def _of_all_ranks(own: str) -> list[str]:
    if not parallel_state.model_parallel_is_initialized():
        return [own]
    return list(parallel_state.get_tp_group().all_gather_object(own))

"""Describes a worker's cache groups, with all that their pages' bytes depend on, other than the request."""

import json
import math
import os
from functools import partial

import torch
import vllm
import vllm.envs
from vllm.config import ModelConfig, VllmConfig
from vllm.logger import init_logger
from vllm.model_executor.model_loader import get_model_cls
from vllm.platforms import current_platform

from rangewell import kv
from rangewell.kv import identity, rotary
from rangewell.kv.weights import Weights
from rangewell.vllm import loading
from rangewell.vllm.releases import CacheGroup
from rangewell.vllm.settings import CHUNKED, FULL, RECURRENT, Settings

_log = init_logger("vllm.rangewell")

# The settings that are no part of a model's identity, as patterns for the fields of each part of VllmConfig.
# All others are, including those that vLLM has yet to invent. A setting belongs here only if it says where or
# how fast the engine runs, or what it does with logits, or if its effect shows in another setting. How tokens
# are batched changes the rounding, but it does that from one step to the next in a single engine too.
# The tensor-parallel size shows in each Layout, as the share of the heads that it holds.
_LEFT_OUT = {
    "": """instance_id shutdown_timeout kv_transfer_config kv_events_config ec_events_config logging_config
        observability_config profiler_config watchdog_config structured_outputs_config reasoning_config
        watermark_config offload_config model_share_config *._name_or_path *.name_or_path *._commit_hash
        *max_model_len""",
    "speculative_config.": "model target_*_config draft_parallel_config draft_tensor_parallel_size",
    "*model_config.": """model hf_config_path hf_overrides hf_token served_model_name tokenizer tokenizer_*
        skip_tokenizer_init allowed_local_media_path allowed_media_domains max_logprobs logprobs_mode
        logits_processors generation_config override_generation_config renderer_num_workers
        enable_sleep_mode sleep_* seed revision code_revision model_weights""",
    "*model_config.multimodal_config.": "mm_processor_cache_* mm_shm_cache_* mm_tensor_ipc mm_ipc_*",
    "cache_config.": """gpu_memory_utilization kv_cache_memory_bytes num_?pu_blocks* kv_cache_size_tokens
        kv_cache_max_concurrency enable_prefix_caching prefix_cache_retention_interval kv_offloading_*
        user_specified_block_size *extensible_kv_cache*""",
    "parallel_config.": """rank node_rank nnodes master_* data_parallel_rank* data_parallel_index
        data_parallel_size_local data_parallel_master_* data_parallel_rpc_port data_parallel_backend
        data_parallel_*_lb _data_parallel_master_port_list _coord_store_port _api_process_* ray_*
        placement_group distributed_executor_backend *numa_bind* assigned_physical_gpu_ids *timeout_seconds
        max_parallel_loading_workers
        tensor_parallel_size world_size disable_custom_all_reduce dbo_schedule""",
    "scheduler_config.": """max_num_* encoder_cache_size long_prefill_token_threshold* enable_chunked_prefill
        policy scheduler_reserve_full_isl watermark async_scheduling* stream_interval""",
    "device_config.": "device",
    "load_config.": "download_dir safetensors_* use_tqdm_on_load",
    "lora_config.": "max_loras max_cpu_loras",
    "compilation_config.": """*cache_dir debug_dump_path traced_files *compilation_time *abled_custom_ops
        static_forward_context static_all_moe_layers *cudagraph* compile_sizes compile_ranges_endpoints""",
    "compilation_config.pass_config.": "enable_sp sp_min_token_num fuse_gemm_comms fuse_allreduce_rms",
    "environment.": """*_IP *_IPS *_HOST *_PORT *_PATH *_ROOT *_DIR *_CACHE *_KEY *TIMEOUT* VLLM_LOG*
        VLLM_DEBUG_* *USAGE_* VLLM_DO_NOT_TRACK VLLM_SERVER_DEV_MODE VLLM_DP_RANK* VLLM_RAY_* VLLM_BUILD_*
        VLLM_IMAGE_TAG VLLM_CPU_OMP_THREADS_BIND VLLM_CPU_KVCACHE_SPACE VLLM_CPU_NUM_OF_RESERVED_CPU
        VLLM_WORKER_MULTIPROC_METHOD VLLM_ENABLE_V1_MULTIPROCESSING *_SHM_BUFFER_NAME LOCAL_RANK
        *_VISIBLE_DEVICES S3_* *_COLOR""",
}


def group_of(
    config: VllmConfig, model: str, group: CacheGroup, pages: dict[str, torch.Tensor], rank: int, ranks: int
) -> kv.Group:
    """`pages` has each layer's bytes, with one row for each page. They are one of `ranks` shares."""
    name, first = next(iter(pages.items()))
    # A recurrent state, or a page that is compressed or padded, counts as one token.
    states = 1 if group.manager == RECURRENT or first[0].numel() % group.block_tokens else group.block_tokens
    packing = [list(pages), *kernels_of(config, name), list(first.shape[1:]), kv.PagedMemory([first]).packing]
    layout = kv.Layout(
        model=model,
        dtype=f"{config.model_config.dtype}/{config.cache_config.cache_dtype}",
        layers=len(pages),
        bytes_per_token=first[0].numel() // states,
        block_tokens=states,
        rank=rank,
        ranks=ranks,
        packing=json.dumps(packing),
    )
    reach = {FULL: None, RECURRENT: 1}.get(group.manager, group.reach)
    return kv.Group(layout, group.block_tokens, reach, chunked=group.manager == CHUNKED)


def kernels_of(config: VllmConfig, name: str) -> tuple[str, str | None]:
    """What vLLM chose for that layer on this machine, which no setting shows."""
    layer = config.compilation_config.static_forward_context[name]
    # CPU kernels pack a page differently for each instruction set.
    return layer.get_attn_backend().__name__, getattr(layer, "isa", None)


def note_files(config: VllmConfig, weights: Weights) -> None:
    """Call this before the model is made, so that a file which then changes is noticed."""
    identity.describe(_settings_in(config), _LEFT_OUT, [], weights.contents)


def model_of(config: VllmConfig, settings: Settings, weights: Weights) -> str:
    """A digest of the weights, vLLM's release, its configuration and its environment variables."""
    unseen = loading.experts_are_unseen(config)
    if unseen and not settings.model_id:
        raise ValueError(
            "Rangewell does not see the experts of other data-parallel ranks, because of the load format, "
            '--enable-ep-weight-filter or --enable-elastic-ep. Set "model_id" to a name for exactly these '
            "weights, and never use that name for others"
        )
    everything = {
        **_settings_in(config),
        "release": vllm.__version__,
        "weights": weights.name(settings.model_id, partial(loading.of_all_ranks, with_experts=not unseen)),
        "code": weights.remote_code(config.model_config.hf_config),
        "length": _effect_of_length(config.model_config),
        # Settings say only "fp8", which is e4m3fnuz on some of AMD's GPUs and e4m3fn everywhere else.
        "fp8": str(current_platform.fp8_dtype()),
        "model_id": settings.model_id,
    }
    if (drafts := config.speculative_config) is not None:
        ranks = config.parallel_config.tensor_parallel_size
        everything["copies of the draft"] = ranks // (drafts.draft_tensor_parallel_size or ranks)
    return identity.name_model(everything, _LEFT_OUT, settings.ignore_settings, weights.contents, _log)


def _settings_in(config: VllmConfig) -> dict[str, object]:
    variables = vllm.envs.environment_variables & os.environ.keys()
    return {**vars(config), "environment": {name: os.environ[name] for name in variables}}


def _effect_of_length(model: ModelConfig) -> object:
    """What `--max-model-len` does to the state. For most of vLLM's own models that is nothing."""
    own = get_model_cls(model).__module__.startswith("vllm.")
    # The model is then built for its longest context, and the setting is fitted to the memory afterwards.
    auto = model.original_max_model_len == -1
    if not own or math.isfinite(rotary.fixed_up_to(model.hf_config)):
        return f"fitted to {model.max_model_len}" if auto else model.max_model_len
    # It tunes attention.
    return "llama4" in model.hf_text_config.model_type and ("auto" if auto else model.max_model_len > 32768)

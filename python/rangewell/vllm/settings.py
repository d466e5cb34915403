"""The connector's settings, and the engine configurations that it refuses."""

import dataclasses

from vllm.config import VllmConfig, get_current_vllm_config_or_none
from vllm.model_executor.layers.attention.prefill_prefix_lm_attention import PrefillPrefixLMAttention

from rangewell.kv import rotary, settings
from rangewell.vllm import configuring, releases
from rangewell.vllm.releases import CacheGroup

FULL, WINDOW, RECURRENT = "FullAttentionManager", "SlidingWindowManager", "MambaManager"
CHUNKED, RING = "ChunkedLocalAttentionManager", "CircularBufferManager"


@dataclasses.dataclass(frozen=True)
class Settings(settings.Settings):
    """The keys of `kv_connector_extra_config`."""

    ignore_settings: list[str] = dataclasses.field(default_factory=list)
    local_node: str = ""
    # Loads every prefix that the pool has, which spares the GPU that work. The gain was not measured. It is
    # off because a short prefix can be quicker to compute than to load. Turn it on where compute is dearer
    # than waiting, or to test the loads. See journal/engines-vllm-connector.md.
    always_load: bool = False
    # Stores attention heads in so many shares, so engines of all tensor-parallel sizes that divide it hit
    # each other, where otherwise they share nothing. It is off because each share is a chain of objects to
    # look up and read: 8 made a single rank's hit 1.6 to 4.6 times as slow. Turn it on where prefill and
    # decode engines differ in size. See journal/engines-vllm-parallelism.md.
    shared_tp_size: int = 1
    handoff_timeout: float = 1.0
    max_pending_saves: int = 256
    threads: int = 4

    def __post_init__(self) -> None:
        if self.shared_tp_size < 1:
            raise ValueError(f'"shared_tp_size" must be at least 1, not {self.shared_tp_size}')


def recompute_failed_loads(config: VllmConfig) -> None:
    """By default vLLM fails a request whose load fails, but in a cache that is an ordinary eviction."""
    config.kv_transfer_config.kv_load_failure_policy = "recompute"
    # A connector that is one of several is given a copy of the configuration, which the scheduler ignores.
    engine = get_current_vllm_config_or_none() or config
    if engine.kv_transfer_config.kv_load_failure_policy != "recompute":
        raise ValueError('Rangewell needs "kv_load_failure_policy": "recompute" in --kv-transfer-config')


def state_beyond_the_prefix(config: VllmConfig) -> dict[str, bool]:
    """The features with which a prefix's state depends on what follows it, and whether each is used."""
    layers = config.compilation_config.static_forward_context.values()
    model = config.model_config
    # vLLM's own layers choose a scaling once, at the start.
    fixed = rotary.fixed_up_to(model.hf_config)
    scaling_changes = model.max_model_len > fixed and model.using_transformers_backend()
    return {
        f"this model's rotary scaling with --max-model-len above {fixed}": scaling_changes,
        "attention that is not causal": config.attention_config.use_non_causal
        or any(isinstance(layer, PrefillPrefixLMAttention) for layer in layers),
    }


def refuse_unsupported(config: VllmConfig, groups: list[CacheGroup]) -> None:
    """Stops an engine at its start, if it could later fail requests or share state that it should not."""
    parallel = config.parallel_config
    context_ranks = parallel.decode_context_parallel_size * parallel.prefill_context_parallel_size
    kinds = {group.manager for group in groups}
    unknown = sorted(kinds - {FULL, WINDOW, RECURRENT, CHUNKED, RING})
    model, media = config.model_config, config.model_config.multimodal_config
    features = {
        "context parallelism": context_ranks > 1,
        # Each rank has a scheduler of its own there, and all must decide alike, which loads and saves don't.
        "several ranks under an external launcher": parallel.distributed_executor_backend
        == "external_launcher"
        and parallel.tensor_parallel_size * parallel.pipeline_parallel_size * parallel.data_parallel_size > 1,
        "a draft model before vLLM 0.34, or without lookahead hashes": not releases.hashes_cover_drafts(
            config
        ),
        # The pool does not keep the experts that a prefix was routed to, and in 0.32 a hit ends the engine.
        "--enable-return-routed-experts": config.aux_output_config.enabled,
        **state_beyond_the_prefix(config),
        "a model that keeps no state between tokens": not any(group.stored for group in groups),
        f"the state that this model keeps with vLLM's {' and '.join(unknown)}": bool(unknown),
        "state that vLLM can't restore from a prefix": not all(group.reachable for group in groups),
        # MEAN pooling, for one, needs the output of every token, and a hit would end the engine.
        "a model or a kind of pooling that vLLM never caches": not model.is_prefix_caching_supported,
        "a multimodal model while VLLM_PLUGINS leaves Rangewell's plug-in out": media is not None
        and media.allow_missing_mm_embeddings
        and not configuring.installed,
        # The states between blocks are kept nowhere but in vLLM's own cache.
        "recurrent layers without --enable-prefix-caching": RECURRENT in kinds
        and not config.cache_config.enable_prefix_caching,
    }
    for feature, used in features.items():
        if used:
            raise ValueError(
                f"Rangewell's connector does not support {feature}: change that, or leave the connector out"
            )

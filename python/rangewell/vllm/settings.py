"""The connector's settings, and the engine configurations that it refuses."""

import dataclasses
import os
from collections.abc import Sequence

from vllm.config import VllmConfig
from vllm.v1.kv_cache_interface import FullAttentionSpec, KVCacheConfig


@dataclasses.dataclass(frozen=True)
class Settings:
    """The keys of `kv_connector_extra_config`. Times are in seconds."""

    pool: str = ""
    namespace: str = "default"
    model_id: str = ""
    ignore_settings: Sequence[str] = ()
    match_timeout: float = 0.25
    load_timeout: float = 2.0
    save_timeout: float = 10.0
    max_pending_saves: int = 16
    threads: int = 4

    @classmethod
    def of(cls, config: VllmConfig) -> "Settings":
        given = config.kv_transfer_config.kv_connector_extra_config
        known = [field.name for field in dataclasses.fields(cls)]
        if unknown := sorted(set(given) - set(known)):
            raise ValueError(f"kv_connector_extra_config has unknown keys {unknown}: Rangewell's are {known}")
        settings = cls(**{"pool": os.environ.get("RANGEWELL_POOL", ""), **given})
        if not settings.pool:
            raise ValueError(
                'Name the meta servers as "pool" in kv_connector_extra_config, or in RANGEWELL_POOL'
            )
        if isinstance(settings.ignore_settings, str):
            raise ValueError('"ignore_settings" is a list of names, such as ["model_config.seed"]')
        return settings


def refuse_unsupported(config: VllmConfig, cache: KVCacheConfig) -> None:
    """Stops an engine at its start, if it could later fail requests or share state that it should not."""
    if config.kv_transfer_config.kv_load_failure_policy != "recompute":
        raise ValueError(
            'Add "kv_load_failure_policy": "recompute" to --kv-transfer-config. '
            "Without it, an object evicted between its match and its load would fail the request."
        )
    parallel = config.parallel_config
    specs = [group.kv_cache_spec for group in cache.kv_cache_groups]
    features = {
        "pipeline parallelism": parallel.pipeline_parallel_size > 1,
        "context parallelism": parallel.decode_context_parallel_size * parallel.prefill_context_parallel_size
        > 1,
        "speculative decoding": config.speculative_config is not None,
        "models whose layers don't all keep causal attention state of one shape for every token": (
            len(specs) != 1 or not isinstance(specs[0], FullAttentionSpec) or specs[0].non_causal
        ),
    }
    for feature, used in features.items():
        if used:
            raise ValueError(f"Rangewell's connector does not support {feature}: run this engine without it")

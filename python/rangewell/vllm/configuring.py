"""Corrects two things that vLLM does as it makes its configuration.

That happens in a process that never makes a connector, so this is installed by the package's entry point.
"""

import copy
import functools
from collections.abc import Callable
from typing import Any

installed = False


def install() -> None:
    from vllm.config import VllmConfig

    global installed
    steps = {
        "_resolve_mm_embedding_inputs": _resolve_embeddings_without_us,
        "_post_init_kv_transfer_config": _refuse_to_be_replaced,
    }
    if not installed and all(hasattr(VllmConfig, name) for name in steps):
        for name, wrapper in steps.items():
            setattr(VllmConfig, name, functools.partialmethod(wrapper, getattr(VllmConfig, name)))
        installed = True


def _resolve_embeddings_without_us(config: Any, resolve: Callable[[Any], None]) -> None:
    """vLLM takes any connector that loads for a link to a prefill engine, and so lets clients leave out an
    image's embeddings. A request that does so ends the engine, when nobody has that state."""
    transfer = config.kv_transfer_config
    if transfer is not None and _only_ours(vars(transfer)):
        config = copy.copy(config)  # It shares the model's configuration, where the outcome goes.
        config.kv_transfer_config = None
    resolve(config)


def _refuse_to_be_replaced(config: Any, choose_connector: Callable[[Any], None]) -> None:
    asked = config.kv_transfer_config is not None and _has_ours(vars(config.kv_transfer_config))
    choose_connector(config)
    if asked and not _has_ours(vars(config.kv_transfer_config)):
        raise ValueError(
            "--kv-offloading-size would replace Rangewell's connector with "
            f"{config.kv_transfer_config.kv_connector}: leave it out. To use both connectors, list them "
            "under MultiConnector in --kv-transfer-config"
        )


def _has_ours(transfer: dict[str, Any]) -> bool:
    return transfer.get("kv_connector") == "RangewellConnector" or any(map(_has_ours, _children(transfer)))


def _children(transfer: dict[str, Any]) -> list[dict[str, Any]]:
    several = transfer.get("kv_connector") == "MultiConnector"
    return list(transfer.get("kv_connector_extra_config", {}).get("connectors", ())) if several else []


def _only_ours(transfer: dict[str, Any]) -> bool:
    """Whether no connector but Rangewell's loads anything."""
    ours = [_only_ours(each) for each in _children(transfer) if each.get("kv_role") != "kv_producer"]
    return all(ours) if ours else transfer.get("kv_connector") == "RangewellConnector"

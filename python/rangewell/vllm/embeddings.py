"""Keeps vLLM from taking a cache for a prefill engine, which would have sent the state of every image.

For any connector that loads, vLLM lets clients send an image's embeddings, and even leave the tensor out. A
request that does so ends the engine, when nobody has that state. vLLM decides this as it makes its
configuration, in a process that never makes a connector, so this is installed by the package's entry point.
"""

import copy
from typing import Any

installed = False


def install() -> None:
    from vllm.config import VllmConfig

    global installed
    resolve = getattr(VllmConfig, "_resolve_mm_embedding_inputs", None)
    if installed or resolve is None:
        return

    def resolve_without_us(config: Any) -> None:
        transfer = config.kv_transfer_config
        if transfer is not None and _only_ours(vars(transfer)):
            config = copy.copy(config)  # It shares the model's configuration, where the outcome goes.
            config.kv_transfer_config = None
        resolve(config)

    VllmConfig._resolve_mm_embedding_inputs = resolve_without_us
    installed = True


def _only_ours(transfer: dict[str, Any]) -> bool:
    """Whether no connector but Rangewell's loads anything."""
    if transfer.get("kv_connector") == "MultiConnector":
        several = transfer.get("kv_connector_extra_config", {}).get("connectors", ())
        ours = [_only_ours(each) for each in several if each.get("kv_role") != "kv_producer"]
        return bool(ours) and all(ours)
    return transfer.get("kv_connector") == "RangewellConnector"

"""A vLLM plug-in that logs whether each load has begun when the model runs in its step."""

import logging
from typing import Any

import torch

_log = logging.getLogger("vllm.rangewell")


def patch() -> None:
    from rangewell.vllm.connector import RangewellConnector
    from rangewell.vllm.worker import WorkerSide

    bind, start_load = RangewellConnector.bind_connector_metadata, WorkerSide.start_load
    begun: dict[str, bool] = {}  # The loads of this step.

    def note_and_bind(connector: RangewellConnector, transfers: Any) -> None:
        begun.clear()
        begun.update((load.request_id, False) for load in transfers.loads)
        bind(connector, transfers)

    def note_and_start(worker: WorkerSide, load: Any) -> None:
        begun[load.request_id] = True
        start_load(worker, load)

    def log(*_: object) -> None:
        while begun:
            request_id, has_begun = begun.popitem()
            _log.info(
                "Rangewell loads %s the model runs for %s", "before" if has_begun else "after", request_id
            )

    RangewellConnector.bind_connector_metadata, WorkerSide.start_load = note_and_bind, note_and_start
    torch.nn.modules.module.register_module_forward_pre_hook(log)

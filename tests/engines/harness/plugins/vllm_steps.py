"""A vLLM plug-in that logs each load that has not begun when the model runs in its step."""

import functools
import logging
from typing import Any

_log = logging.getLogger("vllm.rangewell")


def patch() -> None:
    from vllm.model_executor.models.llama import LlamaForCausalLM

    from rangewell.vllm.connector import RangewellConnector
    from rangewell.vllm.worker import WorkerSide

    bind, forward = RangewellConnector.bind_connector_metadata, LlamaForCausalLM.forward
    start_load = WorkerSide.start_load
    waiting: list[str] = []

    def note_and_bind(connector: RangewellConnector, transfers: Any) -> None:
        waiting.extend(load.request_id for load in transfers.loads)
        bind(connector, transfers)

    def log_and_forward(model: LlamaForCausalLM, *arguments: Any, **options: Any) -> Any:
        for request_id in waiting:
            _log.info("Rangewell's load was overtaken by the model for %s", request_id)
        return forward(model, *arguments, **options)

    def note_and_start(worker: WorkerSide, load: Any) -> None:
        waiting.remove(load.request_id)
        start_load(worker, load)

    RangewellConnector.bind_connector_metadata, WorkerSide.start_load = note_and_bind, note_and_start
    LlamaForCausalLM.forward = functools.wraps(forward)(log_and_forward)

"""A vLLM plug-in that keeps Rangewell's loads and saves from beginning, for as long as a file exists.

Pausing the nodes holds them too, but for only 3 s, which a busy machine may need to serve a request.
"""

import os
import time
from collections.abc import Callable
from typing import Any


def patch() -> None:
    from rangewell.vllm.worker import WorkerSide

    WorkerSide._load, WorkerSide._save = _held(WorkerSide._load), _held(WorkerSide._save)


def _held(transfer: Callable[..., None]) -> Callable[..., None]:
    last_held = 0.0

    def wait_and_transfer(worker: Any, order: Any, states: Any, began: float, *rest: Any) -> None:
        nonlocal last_held
        while os.path.exists(os.environ["HOLD_TRANSFERS"]):
            last_held = time.monotonic()
            time.sleep(0.01)
        transfer(worker, order, states, max(began, last_held), *rest)  # Its time runs from the hold's end.

    return wait_and_transfer

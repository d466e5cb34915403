"""A vLLM plug-in that keeps Rangewell's loads and saves from beginning, for as long as a file exists.

Pausing the nodes holds them too, but for only 3 s, which a busy machine may need to serve a request.
A second file holds a save that is under way, just before its put reads the pages.
"""

import logging
import os
import threading
import time
from collections.abc import Callable
from typing import Any

_log = logging.getLogger("vllm.rangewell")
_put_is_held = threading.Event()


def patch() -> None:
    from rangewell import Pool
    from rangewell.vllm.saves import Saves
    from rangewell.vllm.worker import WorkerSide

    WorkerSide._load, WorkerSide._save = _held(WorkerSide._load), _held(WorkerSide._save)
    Pool.put = _held_put(Pool.put)
    WorkerSide.start_save = _until_held(WorkerSide.start_save)
    Saves.step = _logging_preemptions(Saves.step)


def _held(transfer: Callable[..., None]) -> Callable[..., None]:
    last_held = 0.0

    def wait_and_transfer(worker: Any, order: Any, states: Any, began: float, *rest: Any) -> None:
        nonlocal last_held
        while os.path.exists(os.environ["HOLD_TRANSFERS"]):
            last_held = time.monotonic()
            time.sleep(0.01)
        if os.path.exists(os.environ["HOLD_PUTS"]):
            began += 900  # As long as a test may take.
        transfer(worker, order, states, max(began, last_held), *rest)  # Its time runs from the hold's end.

    return wait_and_transfer


def _held_put(put: Callable[..., bool]) -> Callable[..., bool]:
    def wait_and_put(*arguments: Any, **options: Any) -> bool:
        while os.path.exists(os.environ["HOLD_PUTS"]):
            _put_is_held.set()
            time.sleep(0.01)
        _put_is_held.clear()
        return put(*arguments, **options)

    return wait_and_put


def _until_held(start_save: Callable[..., None]) -> Callable[..., None]:
    """The model's next step then finds the save under way, however slow its thread is."""

    def start_and_wait(worker: Any, save: Any) -> None:
        start_save(worker, save)
        while os.path.exists(os.environ["HOLD_PUTS"]) and not _put_is_held.is_set():
            time.sleep(0.01)

    return start_and_wait


def _logging_preemptions(step: Callable[..., Any]) -> Callable[..., Any]:
    def log_and_step(saves: Any, output: Any, *rest: Any) -> Any:
        for request_id in output.preempted_req_ids or ():
            if saves.is_saving(request_id):
                _log.info("Rangewell was still saving at the preemption of %s", request_id)
        return step(saves, output, *rest)

    return log_and_step

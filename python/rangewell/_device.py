"""Finds the pipeline of a tensor's GPU, and the stream whose work its copies must wait for.

Torch is never imported here. If the program has a torch tensor, it has imported torch itself.
"""

import os
import sys
import threading
from collections.abc import Callable
from concurrent.futures import Future, wait

from rangewell import _native

HOST = -1
"""Stands for host memory where a GPU's number is expected."""

_DECODER = -2  # The pipeline through which coded objects are read into host memory.
_DEFAULT_STREAM = 0

_lock = threading.Lock()
_pipelines: dict[int, Future[_native.Pipeline]] = {}
_inherited = threading.local()


def _forget_pipelines() -> None:
    global _lock
    _lock = threading.Lock()
    _pipelines.clear()


os.register_at_fork(after_in_child=_forget_pipelines)  # Their threads don't survive a fork.


def _start(device: int) -> Future[_native.Pipeline]:
    """Pinning a GPU's staging memory cannot be cut short, so a thread of its own does that."""

    def run() -> None:
        try:
            pipeline.set_result(_native.Pipeline(max(device, HOST), decoder=device == _DECODER))
        except Exception as error:
            with _lock:
                del _pipelines[device]  # The next call tries again.
            pipeline.set_exception(error)

    with _lock:
        if device not in _pipelines:
            pipeline: Future[_native.Pipeline] = Future()
            threading.Thread(target=run, name="rangewell-pinning").start()
            _pipelines[device] = pipeline
        return _pipelines[device]


def pipeline_of(device: int) -> _native.Pipeline:
    """The one that the whole process shares."""
    return _start(device).result()


def current_stream(tensor: object, device: int) -> int:
    """The stream on which this thread's work on `tensor` is queued."""
    torch = sys.modules.get("torch")
    if device == HOST or torch is None or not isinstance(tensor, torch.Tensor):
        # DLPack has every other library order its work before the default stream, as it exports a tensor.
        return _DEFAULT_STREAM
    inherited = getattr(_inherited, "streams", None)
    return int((inherited[device] if inherited else torch.cuda.current_stream(device)).cuda_stream)


def fence_for(tensor: object, device: int, patience: float) -> _native.Fence | None:
    """For a call with a tensor on a GPU, or a read that decodes. None if its pipeline is still starting."""
    pipeline = _start(_DECODER if device == HOST else device)
    if not pipeline.done() and not wait([pipeline], patience).done:
        return None
    return pipeline.result().fence(current_stream(tensor, device))


def with_current_streams(work: Callable[[], None]) -> Callable[[], None]:
    """Lets a new thread do `work` as if it were this one, since each thread has its own current streams."""
    torch = sys.modules.get("torch")
    if torch is None or not torch.cuda.is_initialized():
        return work
    streams = [torch.cuda.current_stream(device) for device in range(torch.cuda.device_count())]

    def run() -> None:
        _inherited.streams = streams
        work()

    return run

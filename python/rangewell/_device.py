"""Finds the pipeline of a tensor's GPU, and the stream whose work its copies must wait for.

Torch is never imported here. If the program has a torch tensor, it has imported torch itself.
"""

import os
import sys
import threading
from collections.abc import Callable

from rangewell import _native

HOST = -1
"""Stands for host memory where a GPU's number is expected."""

_DEFAULT_STREAM = 0

_lock = threading.Lock()
_pipelines: dict[int, _native.Pipeline] = {}
_inherited = threading.local()


def _forget_pipelines() -> None:
    global _lock
    _lock = threading.Lock()
    _pipelines.clear()


os.register_at_fork(after_in_child=_forget_pipelines)  # Their threads don't survive a fork.


def pipeline_of(device: int) -> _native.Pipeline:
    """The one that the whole process shares. The first call for a GPU pins its staging memory."""
    with _lock:
        if device not in _pipelines:
            _pipelines[device] = _native.Pipeline(device)
        return _pipelines[device]


def current_stream(tensor: object, device: int) -> int:
    """The stream on which this thread's work on `tensor` is queued."""
    torch = sys.modules.get("torch")
    if device == HOST or torch is None or not isinstance(tensor, torch.Tensor):
        # DLPack has every other library order its work before the default stream, as it exports a tensor.
        return _DEFAULT_STREAM
    inherited = getattr(_inherited, "streams", None)
    return int((inherited[device] if inherited else torch.cuda.current_stream(device)).cuda_stream)


def fence_for(tensor: object, device: int) -> _native.Fence:
    """The binding calls this for a tensor on a GPU that is passed to a read or a put."""
    return pipeline_of(device).fence(current_stream(tensor, device))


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

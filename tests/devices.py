"""What the tests of the pipeline need of a device. This is the host's; tests/gpu/conftest.py has CUDA's."""

import contextlib
import dataclasses
from collections.abc import Callable, Iterator

import numpy as np

from rangewell import _device, _native, kv

# Small and odd, so that short transfers go round the ring many times, and chunks end inside pages.
CHUNK_BYTES, READ_SLOTS, PUT_SLOTS = 40_000, 6, 16


class Host:
    """Its tensors are NumPy arrays, and the model's stream is a fence that the test signals."""

    def __init__(self, ordinal: int = _device.HOST) -> None:
        self.pipeline = _native.Pipeline(ordinal, CHUNK_BYTES, READ_SLOTS, PUT_SLOTS)
        self._stall: _native.Fence | None = None

    def tensor(self, array: np.ndarray):
        return array.copy()

    def fetch(self, tensor) -> np.ndarray:
        return tensor.copy()

    def memory(self, tensor) -> kv.PagedMemory:
        return kv.PagedMemory(list(tensor), pipeline=self.pipeline)

    def pages(self, memory: kv.PagedMemory, page_ids: list[int]) -> kv.State:
        state = memory.pages(page_ids)
        return dataclasses.replace(state, fence=self._stall) if self._stall else state

    @contextlib.contextmanager
    def late_write(self, tensor, source) -> Iterator[Callable[[], bool]]:
        """The model has queued a copy of `source` to `tensor`, which runs by the end of the block.

        Yields a function that says whether it still has not run.
        """
        self._stall = stall = self.pipeline.fence(None)
        try:
            yield lambda: True
        finally:
            tensor[...] = source
            self._stall = None
            stall.signal()

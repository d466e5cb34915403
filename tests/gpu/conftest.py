"""Gives the tests of the pipeline a real GPU. `make test-gpu` runs this folder."""

import contextlib
from collections.abc import Callable, Iterator

import numpy as np
import pytest
import torch

from devices import Host
from local_pool import PATIENCE, contents

_STALL_CYCLES = 4_000_000_000  # Two seconds or more.


class Cuda(Host):
    def __init__(self) -> None:
        super().__init__(torch.cuda.current_device())

    def tensor(self, array: np.ndarray) -> torch.Tensor:
        return torch.from_numpy(array.copy()).cuda()

    def fetch(self, tensor: torch.Tensor) -> np.ndarray:
        return tensor.cpu().numpy()

    @contextlib.contextmanager
    def late_write(self, tensor: torch.Tensor, source: torch.Tensor) -> Iterator[Callable[[], bool]]:
        """The model runs on a stream other than the default one, as an engine's does."""
        model = torch.cuda.Stream()
        model.wait_stream(torch.cuda.current_stream())
        with torch.cuda.stream(model):
            torch.cuda._sleep(_STALL_CYCLES)
            tensor.copy_(source)
            try:
                yield lambda: not model.query()
            finally:
                model.synchronize()


def pytest_sessionstart() -> None:
    if not torch.cuda.is_available():
        pytest.exit("These tests need an NVIDIA GPU, and torch finds none.", returncode=1)


@pytest.fixture(scope="session")
def device() -> Cuda:
    return Cuda()


@pytest.fixture
def stored(pool) -> bytes:
    data = contents(1_000_003, "k")
    assert pool.put("k", data, timeout=PATIENCE)
    return data

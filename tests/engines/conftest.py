import functools
import os
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import pytest

from local_pool import ROOT, LocalPool

# For the engines that these tests start: nothing from the network, and few threads.
os.environ.update(HF_HUB_OFFLINE="1", VLLM_NO_USAGE_STATS="1", DO_NOT_TRACK="1", OMP_NUM_THREADS="1")


@pytest.fixture
def cluster(start_pool) -> LocalPool:
    return start_pool(nodes=3, metas=1, replicas=2)


@pytest.fixture(scope="session")
def llama(tmp_path_factory) -> Path:
    folder = tmp_path_factory.mktemp("llama")
    subprocess.run([sys.executable, ROOT / "examples/seeded_llama.py", folder], check=True)
    return folder


@pytest.fixture(scope="session")
def retrained_llama(tmp_path_factory) -> Path:
    folder = tmp_path_factory.mktemp("retrained")
    subprocess.run([sys.executable, ROOT / "examples/seeded_llama.py", folder, "--seed=1"], check=True)
    return folder


@pytest.fixture(scope="session")
def model(tmp_path_factory) -> Callable[[str], Path]:
    """Gives the folder of a kind of model in models.py."""

    @functools.cache
    def write(kind: str) -> Path:
        folder = tmp_path_factory.mktemp(kind)
        subprocess.run([sys.executable, ROOT / "tests/engines/harness/models.py", kind, folder], check=True)
        return folder

    return write

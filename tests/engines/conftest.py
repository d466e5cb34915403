import functools
import os
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

import pytest

from local_pool import ROOT, LocalPool

# For the engines that these tests start: nothing from the network, and few threads.
os.environ.update(HF_HUB_OFFLINE="1", VLLM_NO_USAGE_STATS="1", OMP_NUM_THREADS="1")


@pytest.hookimpl(tryfirst=True)
def pytest_configure(config) -> None:
    """Other runs write in pytest's usual folder, and that would look like a swap of the models below it."""
    if not config.option.basetemp:
        own = tempfile.TemporaryDirectory(ignore_cleanup_errors=True)
        config.add_cleanup(own.cleanup)
        config.option.basetemp = os.path.join(own.name, "engines")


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
        subprocess.run([sys.executable, ROOT / "tests/engines/models.py", kind, folder], check=True)
        return folder

    return write


@pytest.fixture(scope="session", autouse=True)
def folders_made_early(tmp_path_factory) -> None:
    """An engine stays off the pool if the folders above its model change while it starts."""
    tmp_path_factory.getbasetemp()

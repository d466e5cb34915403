import os
import subprocess
import sys
from collections.abc import Callable, Generator
from pathlib import Path

import filelock
import pytest

from engines.harness.server import Server
from local_pool import ROOT, LocalPool

# For the engines that these tests start: nothing from the network.
os.environ.update(HF_HUB_OFFLINE="1", VLLM_NO_USAGE_STATS="1", DO_NOT_TRACK="1")
# Each computes on one thread. A team of threads waits for its slowest at every kernel, and so all but stops
# on a busy machine. Numba would set OpenMP's count to its own. See journal/bugs/engine-test-timed-out.md.
os.environ.update(OMP_NUM_THREADS="1", NUMBA_NUM_THREADS="1", OMP_WAIT_POLICY="PASSIVE")

_MODELS = "tests/engines/harness/models.py"
_LLAMAS = {"seeded": "--seed=0", "retrained": "--seed=1"}


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport() -> Generator[None, pytest.TestReport, pytest.TestReport]:
    """Adds the end of each engine's log to a failure."""
    report = yield
    if report.failed:
        report.sections += [(str(each.log_path), each.log[-4000:]) for each in Server.recent]
    Server.recent = [each for each in Server.recent if each.is_running]
    return report


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """Those that start engines go first, or one worker would still be at them when the others have ended."""
    items.sort(key=lambda item: item.get_closest_marker("timeout") is None)


@pytest.fixture
def cluster(start_pool) -> LocalPool:
    return start_pool(nodes=3, metas=1, replicas=2)


@pytest.fixture(scope="session")
def model(tmp_path_factory: pytest.TempPathFactory, worker_id: str) -> Callable[[str], Path]:
    """Gives the folder of a kind of model in harness/models.py. All of pytest's workers share it."""
    own = tmp_path_factory.getbasetemp()
    models = (own if worker_id == "master" else own.parent) / "models"

    def write(kind: str) -> Path:
        script = ["examples/seeded_llama.py", _LLAMAS[kind]] if kind in _LLAMAS else [_MODELS, kind]
        with filelock.FileLock(models / f"{kind}.lock"):
            if not (models / kind).exists():
                (draft := models / f"{kind}.new").mkdir(exist_ok=True)
                subprocess.run([sys.executable, "-P", *script, draft], cwd=ROOT, check=True)
                draft.rename(models / kind)
        return models / kind

    return write


@pytest.fixture(scope="session")
def llama(model: Callable[[str], Path]) -> Path:
    return model("seeded")


@pytest.fixture(scope="session")
def retrained_llama(model: Callable[[str], Path]) -> Path:
    return model("retrained")

import os
import subprocess
import sys
from pathlib import Path

import pytest

from local_pool import ROOT

# For the engines that these tests start: nothing from the network, and few threads.
os.environ.update(HF_HUB_OFFLINE="1", VLLM_NO_USAGE_STATS="1", OMP_NUM_THREADS="1")


@pytest.fixture(scope="session")
def llama(tmp_path_factory) -> Path:
    folder = tmp_path_factory.mktemp("llama")
    subprocess.run([sys.executable, ROOT / "examples/seeded_llama.py", folder], check=True)
    return folder

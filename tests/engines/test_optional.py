"""Here the engines are installed, so an import that dragged one in would go unnoticed by other tests."""

import subprocess
import sys


def test_importing_needs_no_engine():
    script = "import sys, rangewell.kv; assert not {'numpy', 'torch', 'vllm'} & set(sys.modules)"
    subprocess.run([sys.executable, "-c", script], check=True)

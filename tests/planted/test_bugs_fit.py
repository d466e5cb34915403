"""A bug that no longer fits its file would stop `make test-planted`, which CI does not run."""

import subprocess
import sys
from pathlib import Path


def test_every_bug_can_be_planted() -> None:
    code = "import plant\nfor bug in plant.BUGS: assert plant.planted(bug)"
    subprocess.run([sys.executable, "-B", "-c", code], cwd=Path(__file__).parent, check=True)

import shutil
import subprocess
from pathlib import Path

from local_pool import NATIVE_ENVIRONMENT, PATIENCE, ROOT

RUN = """
source stages.sh
stage good all true
stage python all sh -c 'echo "FAILED tests/test_a.py::test_b - assert 0"; seq 5000; exit 1'
stage stories all sh -c 'echo "[  FAILED  ] Story.C/2, where GetParam() = 2 (4 ms)"; seq 5000; exit 8'
stage other all sh -c 'echo "No space left on device"; exit 1'
finish
"""


def test_a_failed_run_ends_with_each_failed_stage_and_test(tmp_path: Path) -> None:
    shutil.copy(ROOT / ".ci/stages.sh", tmp_path)
    environment = NATIVE_ENVIRONMENT | {"JOBS": "1"}
    run = subprocess.run(
        ["bash", "-c", RUN], cwd=tmp_path, env=environment, capture_output=True, text=True, timeout=PATIENCE
    )
    assert run.returncode == 1
    end = "\n".join(run.stdout.splitlines()[-15:])
    assert "python failed:\n  FAILED tests/test_a.py::test_b" in end
    assert "stories failed:\n  [  FAILED  ] Story.C/2" in end
    assert "  No space left on device" in end
    assert end.endswith("Failed: other python stories.")

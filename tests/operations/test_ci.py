import json
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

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


# In the background, and the last first, as on a large machine.
CHAIN = """
declare -A needs=([build]="" [test]=build [late]="build test" [other]="")
source stages.sh
stage late all test -e tested &
stage test all sh -c 'test -e built && touch tested' &
stage other all true &
stage build all sh -c "$BUILD" &
finish
"""


def run_chain(folder: Path, *chosen: str, build: str = "sleep 1; touch built") -> tuple[int, dict[str, str]]:
    """The exit code, and the result of each stage that ran."""
    shutil.copy(ROOT / ".ci/stages.sh", folder)
    environment = NATIVE_ENVIRONMENT | {"JOBS": "1", "BUILD": build}
    run = subprocess.run(["bash", "-c", CHAIN, "run", *chosen], cwd=folder, env=environment, timeout=PATIENCE)
    times = folder / "build-ci/times"
    rows = map(str.split, times.read_text().splitlines() if times.exists() else [])
    return run.returncode, {row[0]: row[1] for row in rows}


def test_a_stage_waits_for_those_that_it_needs(tmp_path: Path) -> None:
    assert run_chain(tmp_path) == (0, dict.fromkeys(["build", "test", "late", "other"], "passed"))


def test_a_failed_stage_stops_only_those_that_need_it(tmp_path: Path) -> None:
    assert run_chain(tmp_path, build="false") == (1, {"build": "FAILED", "other": "passed"})


def test_a_chosen_stage_runs_with_only_what_it_needs(tmp_path: Path) -> None:
    assert run_chain(tmp_path, "test") == (0, {"build": "passed", "test": "passed"})


def test_an_unknown_stage_is_refused(tmp_path: Path) -> None:
    assert run_chain(tmp_path, "tset") == (2, {})


BAD = "int* none = 0;\n"
SOURCES = {
    ".clang-tidy": "Checks: -*,modernize-use-nullptr\nWarningsAsErrors: '*'\n",
    "a.cc": f'#include "new.h"\n#include "old.h"\ntypedef int Count;\n#ifdef BAD\n{BAD}#endif\n',
    "new.h": "",
    "old.h": "int* old = 0;\n",
}
needs_tidy = pytest.mark.skipif(not shutil.which("clang-tidy-19"), reason="`make tidy` installs clang-tidy")


def tidy(checkout: Path, edits: dict[str, str], flags: str = "", headers: str = r"/new\.h$") -> bool:
    """Whether a new checkout passes. It shares its cache with those beside it."""
    (checkout / "build").mkdir(parents=True)
    source = checkout / "a.cc"
    entry = {
        "directory": f"{checkout}/build",
        "command": f"c++ {flags} -o a.o -c {source}",
        "file": str(source),
    }
    script = {"cached_tidy.py": (ROOT / "scripts/cached_tidy.py").read_text()}
    for name, text in (
        SOURCES | script | {"build/compile_commands.json": json.dumps([entry])} | edits
    ).items():
        (checkout / name).write_text(text)
    environment = NATIVE_ENVIRONMENT | {"XDG_CACHE_HOME": str(checkout.parent)}
    command = [sys.executable, "cached_tidy.py", headers, "a.cc"]
    run = subprocess.run(
        command, cwd=checkout, env=environment, capture_output=True, text=True, timeout=PATIENCE
    )
    assert (run.returncode != 0) == ("[modernize-" in run.stdout), run.stderr
    return run.returncode == 0


@needs_tidy
def test_a_file_that_passed_tidy_is_not_checked_again_in_another_checkout(tmp_path: Path) -> None:
    assert tidy(tmp_path / "first", {})
    (record,) = (tmp_path / "rangewell/tidy").iterdir()
    written = record.stat()
    assert tidy(tmp_path / "second", {}, headers=r"/new\.h$|/unrelated\.h$")
    assert record.stat().st_ino == written.st_ino


@needs_tidy
@pytest.mark.parametrize(
    ("edits", "options"),
    [
        ({"a.cc": BAD}, {}),
        ({"new.h": BAD}, {}),
        ({".clang-tidy": "Checks: -*,modernize-use-using\nWarningsAsErrors: '*'\n"}, {}),
        ({}, {"flags": "-DBAD"}),
        ({}, {"headers": r"/old\.h$"}),
    ],
    ids=["source", "header", "settings", "flags", "filter"],
)
def test_a_pass_of_tidy_hides_no_later_finding(
    tmp_path: Path, edits: dict[str, str], options: dict[str, str]
) -> None:
    assert tidy(tmp_path / "first", {})
    assert list((tmp_path / "rangewell/tidy").iterdir())
    assert not tidy(tmp_path / "second", edits, **options)
    assert not tidy(tmp_path / "third", edits, **options)

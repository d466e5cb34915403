"""A program in C or C++ may end a call, a thread, a client or itself in any way."""

import subprocess
from pathlib import Path

import pytest

from cluster.api.test_c_interface import LIBRARY, SOURCES
from cluster.api.test_exit_and_fork import secured  # noqa: F401
from local_pool import BUILD, NATIVE_ENVIRONMENT, PATIENCE

SANITIZER = {"build-asan": ["-fsanitize=address"], "build-tsan": ["-fsanitize=thread"]}.get(BUILD.name, [])
IN_C = [
    "exit_handler",
    "key_destructor",
    "exit_under_calls",
    "forked_child",
    "cancelled_threads",
]
IN_CPP = [
    "close_during_a_stop",
    "exit_in_a_callback",
    "exit_in_a_refusal",
    "exit_in_a_stop",
    "signal_in_a_callback",
]


@pytest.fixture(scope="module")
def programs(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("endings")
    for name, compiler in ("c", ["cc"]), ("cpp", ["c++", "-std=c++20"]):
        command = [*compiler, *SANITIZER, "-pthread", SOURCES / f"endings.{name}", *LIBRARY]
        subprocess.run([*command, "-o", folder / name], check=True, env=NATIVE_ENVIRONMENT)
    return folder


@pytest.mark.parametrize("case", IN_C + IN_CPP)
def test_an_ending_does_no_harm(programs: Path, secured: list[str], case: str) -> None:  # noqa: F811
    if case == "cancelled_threads" and "asan" in BUILD.name:
        pytest.skip("ASan leaves the frames that a cancellation unwinds poisoned, and then reports itself")
    program = programs / ("c" if case in IN_C else "cpp")
    subprocess.run([program, case, *secured], check=True, timeout=PATIENCE)

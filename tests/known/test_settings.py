"""Settings that are misread or ignored."""

import subprocess
from collections.abc import Callable, Iterator

import pytest

from known.harm import known_issue, promise
from local_pool import NATIVE_ENVIRONMENT, PATIENCE, PROGRAM, eventually, free_address
from operations.kubernetes import rendered

BAD_INPUT = 2


@pytest.fixture
def status_of_node(tmp_path) -> Iterator[Callable[..., int | None]]:
    """Starts a node in `tmp_path`. Gives its exit status, or None if it gets as far as dialing its pool."""
    started: list[subprocess.Popen] = []

    def start(settings: str, *flags: str) -> int | None:
        pool, log = free_address(), tmp_path / "log"
        (tmp_path / "conf").write_text(f"listen = 127.0.0.1:0\npool = {pool}\nmemory = 16MiB\n{settings}\n")
        with log.open("wb") as file:
            command = ["prlimit", "--core=0", PROGRAM, "node", "--config=conf", *flags]
            started.append(
                node := subprocess.Popen(command, cwd=tmp_path, stderr=file, env=NATIVE_ENVIRONMENT)
            )
        eventually(lambda: node.poll() is not None or f"meta server {pool}" in log.read_text())
        return node.returncode

    yield start
    for node in started:
        node.kill()
        node.wait(PATIENCE)


@known_issue()
@pytest.mark.parametrize("settings", ["disk = a", "disk-size = 16MiB"])
def test_half_of_a_disks_settings_are_refused_in_a_file_too(status_of_node, settings: str) -> None:
    status = status_of_node(settings)
    promise(status == BAD_INPUT, f"its exit status is {status}")


@known_issue()
def test_a_disks_flag_is_accepted_beside_its_settings_in_a_file(status_of_node) -> None:
    status = status_of_node("disk = a\ndisk-size = 16MiB", "--disk-writes-per-day=3")
    promise(status is None, f"its exit status is {status}")


@known_issue()
def test_quotes_change_no_disks_folder(status_of_node, tmp_path) -> None:
    if status_of_node('disk = "a","b"\ndisk-size = 16MiB') is None:
        eventually(lambda: any(path.is_dir() for path in tmp_path.iterdir()))
    promise(not list(tmp_path.glob('*"*')), "the quotes are in the folders' names")


@known_issue()
def test_the_chart_runs_as_many_meta_servers_as_it_is_told() -> None:
    replicas = rendered("meta.replicas=5")["StatefulSet/pool-meta"]["spec"]["replicas"]
    promise(replicas == 5, f"it runs {replicas}")

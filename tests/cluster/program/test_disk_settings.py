"""A disk's settings mean the same as flags, as variables and in a file."""

import subprocess
from collections.abc import Callable, Iterator

import pytest

from local_pool import ANY_ID, NATIVE_ENVIRONMENT, PATIENCE, PROGRAM, eventually, free_address

BAD_INPUT = 2


@pytest.fixture(params=["flag", "variable", "file"])
def status_of_node(request, tmp_path) -> Iterator[Callable[..., int | None]]:
    """Starts a node in `tmp_path`. Gives its exit status, or None if it gets as far as dialing its pool."""
    source = request.param
    started: list[subprocess.Popen] = []

    def start(*flags: str, **settings: str) -> int | None:
        pool, log = free_address(), tmp_path / "log"
        given = {name.replace("_", "-"): value for name, value in settings.items()}
        lines = {"listen": "127.0.0.1:0", "pool": f"{ANY_ID}@{pool}", "memory": "16MiB"} | (
            given if source == "file" else {}
        )
        (tmp_path / "conf").write_text("".join(f"{name} = {value}\n" for name, value in lines.items()))
        if source == "flag":
            flags += tuple(f"--{name}={value}" for name, value in given.items())
        variables = {f"RANGEWELL_{name.upper()}": value for name, value in settings.items()}
        environment = NATIVE_ENVIRONMENT | (variables if source == "variable" else {})
        with log.open("wb") as file:
            command = ["prlimit", "--core=0", PROGRAM, "node", "--config=conf", *flags]
            started.append(node := subprocess.Popen(command, cwd=tmp_path, stderr=file, env=environment))
        eventually(lambda: node.poll() is not None or f"meta server {pool}" in log.read_text())
        return node.returncode

    yield start
    for node in started:
        node.kill()
        node.wait(PATIENCE)


@pytest.mark.parametrize(
    ("settings", "named"),
    [
        ({"disk": "a"}, "requires --disk-size"),
        ({"disk_size": "16MiB"}, "requires --disk"),
        ({"disk_writes_per_day": "3"}, "requires --disk"),
        ({"disk": ",", "disk_size": "16MiB"}, "--disk:"),
        ({"disk": "a", "disk_size": "16MiB", "disk_writes_per_day": "nan"}, "--disk-writes-per-day:"),
    ],
)
def test_bad_disk_settings_are_refused_by_name(
    status_of_node, tmp_path, settings: dict[str, str], named: str
) -> None:
    assert status_of_node(**settings) == BAD_INPUT
    assert named in (tmp_path / "log").read_text()
    assert not (tmp_path / "a").exists()


def test_a_disks_flag_is_accepted_beside_its_other_settings(status_of_node) -> None:
    assert status_of_node('--disk-writes-per-day="3"', disk="a", disk_size="16MiB") is None


@pytest.mark.parametrize("folders", ["a, b", '"a","b"', '"a,b"', "a,'b'"])
def test_quotes_change_no_disks_folder(status_of_node, tmp_path, folders: str) -> None:
    assert status_of_node(disk=folders, disk_size="16MiB") is None
    assert {path.name for path in tmp_path.iterdir() if path.is_dir()} == {"a", "b"}

"""No command destroys a file, or stops a pool, that it was not asked to."""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

import rangewell
from local_pool import (
    DIRECT,
    NATIVE_ENVIRONMENT,
    PATIENCE,
    PROGRAM,
    TRANSIENT,
    contents,
    eventually,
    run_program,
    thread_states,
)

DONE, BAD_INPUT = 0, 2
SMALL = ["--nodes=1", "--replicas=1", "--memory=16MiB", "--disk-size=64MiB"]


@pytest.fixture
def folder(tmp_path: Path) -> Iterator[Path]:
    """Beside the program, since a folder in memory can hold no disk."""
    home = PROGRAM.parent / f"pool-folder-{os.getpid()}-{tmp_path.name}"
    (home / "pool").mkdir(parents=True)
    yield home / "pool"
    for each in home.iterdir():
        run_program("down", "--dir", each)
    shutil.rmtree(home)


def up(folder: Path, *flags: str) -> subprocess.CompletedProcess[bytes]:
    return run_program("up", "--detach", "--dir", folder, *SMALL, *flags)


def described(folder: Path) -> dict:
    return json.loads((folder / "cluster.json").read_text())


def pids(folder: Path) -> list[int]:
    return [member["pid"] for member in [*described(folder)["processes"], described(folder)["custodian"]]]


def crash(folder: Path) -> None:
    for pid in pids(folder):
        os.kill(pid, signal.SIGKILL)
    eventually(lambda: not any(map(thread_states, pids(folder))))


def files(folder: Path) -> dict[Path, tuple[int, int]]:
    return {path: (path.stat().st_ino, path.stat().st_mtime_ns) for path in folder.rglob("*")}


def fill_the_disk(folder: Path) -> bytes:
    """Returns the contents of "first", once the node has saved that."""
    first, metrics = contents(1 << 19, "first"), f"http://{described(folder)['processes'][0]['http']}/metrics"

    def saved() -> int:
        page = DIRECT.open(metrics, None, PATIENCE).read().decode()
        return int(re.findall(r"^rangewell_node_disk_object_bytes (\d+)", page, re.MULTILINE)[0])

    with rangewell.connect(described(folder)["address"], timeout=PATIENCE) as pool:
        pool.set_quota("batch", 10**7, timeout=PATIENCE)
        for i in range(40):
            pool.put(f"later{i}" if i else "first", first, timeout=PATIENCE)
            eventually(lambda i=i: saved() >= (i - 27) << 19)
    return first


def assert_resumes(folder: Path, first: bytes, *flags: str) -> None:
    resumed = up(folder, *flags)
    assert resumed.returncode == DONE, resumed.stderr
    with rangewell.connect(described(folder)["address"], timeout=PATIENCE) as pool:
        assert eventually(lambda: pool.read("first"), despite=TRANSIENT) == first
        assert pool.quota("batch", timeout=PATIENCE) == 10**7


def test_up_resumes_a_pool_that_has_crashed(folder: Path, ledger: str) -> None:
    assert up(folder, f"--ledger={ledger}").returncode == DONE
    first, (node, *others) = fill_the_disk(folder), pids(folder)
    for pid in others:
        os.kill(pid, signal.SIGKILL)
    os.kill(node, signal.SIGINT)  # It labels what it has saved.
    eventually(lambda: not any(map(thread_states, pids(folder))))
    assert_resumes(folder, first, f"--ledger={ledger}")


def test_the_signal_of_a_reboot_leaves_the_disks_of_a_pool_in_the_foreground(folder: Path) -> None:
    command = [PROGRAM, "up", "--dir", folder, *SMALL]
    with subprocess.Popen(command, stdout=subprocess.PIPE, env=NATIVE_ENVIRONMENT) as foreground:
        try:
            assert foreground.stdout.readline().startswith(b"Serving")
            first, before = fill_the_disk(folder), pids(folder)
        finally:
            foreground.terminate()
        assert foreground.wait(PATIENCE) == DONE
    assert not any(map(thread_states, before))
    assert_resumes(folder, first)


def test_up_changes_nothing_where_it_cannot_resume(folder: Path) -> None:
    assert up(folder).returncode == DONE
    crash(folder)
    before = files(folder)

    other_options = up(folder, "--secure")
    assert other_options.returncode == BAD_INPUT
    assert f"--disk-size {64 << 20}".encode() in other_options.stderr

    host, port = described(folder)["address"].split(",")[0].split(":")
    with socket.create_server((host, int(port))):
        assert f"{host}:{port} is in use".encode() in up(folder).stderr

    moved = folder.rename(folder.with_name("moved"))
    assert b"move it back" in up(moved).stderr
    moved.rename(folder)

    aside = (folder / "cluster.json").rename(folder.with_name("cluster.json"))
    assert b"is left from a pool" in up(folder).stderr
    aside.rename(folder / "cluster.json")
    assert files(folder) == before


def test_down_in_a_copy_of_the_folder_stops_nothing(folder: Path) -> None:
    assert up(folder).returncode == DONE
    copy = folder.with_name("copy")
    copy.mkdir()
    shutil.copy(folder / "cluster.json", copy)
    assert run_program("down", "--dir", copy).returncode == BAD_INPUT
    assert all(map(thread_states, pids(folder)))


@pytest.mark.parametrize("way", ["linked", "moved"])
def test_down_deletes_the_disks_by_whatever_path_it_comes(folder: Path, way: str) -> None:
    other = folder.with_name("other")
    if way == "linked":
        other.symlink_to(folder)
    assert up(folder).returncode == DONE
    before = pids(folder)
    if way == "moved":
        folder.rename(other)
    assert list(other.glob("*/rangewell.disk"))
    assert run_program("down", "--dir", other).returncode == DONE
    assert not list(other.glob("*/rangewell.disk"))
    assert not any(map(thread_states, before))


@pytest.mark.parametrize("name", ["key.pem", "cert.pem", "token"])
def test_up_overwrites_no_key(folder: Path, name: str) -> None:
    (folder / name).write_text("of another service")
    before = files(folder)
    refused = up(folder, "--secure", "--tls")
    assert refused.returncode == BAD_INPUT
    assert name.encode() in refused.stderr
    assert files(folder) == before


def test_up_makes_a_token_that_works_though_its_usual_one_is_revoked(folder: Path) -> None:
    (folder / "secret").write_text(f"{'s' * 40}\nrevoke admin\n")
    assert up(folder, "--secure").returncode == DONE


def test_a_token_replaces_only_a_token(tmp_path: Path) -> None:
    secret, token = tmp_path / "secret", tmp_path / "token"
    assert run_program("secret", "-o", secret).returncode == DONE
    before = secret.read_text()
    assert run_program("token", "chat", "--secret-file", secret, "-o", secret).returncode == BAD_INPUT
    assert secret.read_text() == before
    token.touch()
    for name in "first", "second":
        made = run_program("token", "chat", "--name", name, "--secret-file", secret, "-o", token)
        assert made.returncode == DONE
        assert f"/{name}/" in token.read_text()


def test_down_finds_the_processes_of_an_up_that_was_killed_as_it_started(folder: Path) -> None:
    def processes() -> list[Path]:
        found = []
        for log in Path("/proc").glob("[0-9]*/fd/2"):
            with contextlib.suppress(OSError):
                found += [log] if log.readlink().parent == folder else []
        return found

    command = [PROGRAM, "up", "--detach", "--dir", folder, "--ledger=etcd", *SMALL]
    with subprocess.Popen(command, env=NATIVE_ENVIRONMENT) as starting:
        eventually(lambda: (folder / "etcd-2.log").exists() and processes())
        starting.kill()
    assert run_program("down", "--dir", folder).returncode == DONE
    eventually(lambda: not processes())
    assert up(folder).returncode == DONE

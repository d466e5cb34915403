"""What the tests of pools' ids and of recovery share."""

import shutil
from collections.abc import Callable
from pathlib import Path

import pytest

import rangewell
from cluster.workload import outlast_confirmations
from local_pool import TRANSIENT, LocalPool, eventually

StartPool = Callable[..., LocalPool]
META, NODE = "meta:0", "node:0"
ONE_OF_EACH = {"nodes": 1, "replicas": 1, "metas": 1}
DONE, BAD_INPUT, FAILURE = 0, 2, 3


def volume(cluster: LocalPool) -> Path:
    return cluster.directory / "rangewell-ledger"


def wipe(cluster: LocalPool) -> None:
    shutil.rmtree(volume(cluster))
    volume(cluster).mkdir()


def option(cluster: LocalPool, name: str, flag: str) -> str:
    argv = cluster.processes[name]["argv"]
    return str(argv[argv.index(flag) + 1])


def set_option(cluster: LocalPool, name: str, flag: str, value: str) -> None:
    argv = cluster.processes[name]["argv"]
    argv[argv.index(flag) + 1] = value


def await_words(cluster: LocalPool, name: str, *words: str) -> None:
    """In one line of its log."""
    log = cluster.directory / f"{name.replace(':', '-')}.log"
    eventually(
        lambda: any(all(w in line for w in words) for line in log.read_text(errors="replace").split("\n"))
    )


def await_puts(cluster: LocalPool, key: str = "later") -> None:
    with eventually(cluster.connect, despite=TRANSIENT) as pool:
        eventually(lambda: [pool.put(key, b"data")], despite=TRANSIENT)


def assert_no_puts(cluster: LocalPool) -> None:
    outlast_confirmations()  # Another server may not have halted yet.
    with cluster.connect() as pool, pytest.raises((rangewell.Unavailable, rangewell.Timeout)):
        pool.put("refused", b"data", timeout=2)

"""Today's servers start on the ledgers and disks that earlier releases left. Each sample has a README."""

import contextlib
import gzip
import shutil
import struct
from collections.abc import Callable
from pathlib import Path

import pytest

from cluster.faults.test_disks import disks  # noqa: F401
from cluster.ledger_cells import sqlite_file
from cluster.secured import output_of
from local_pool import PATIENCE, TRANSIENT, LocalPool, eventually

StartPool = Callable[..., LocalPool]
SAMPLES = Path(__file__).parents[2] / "unit/node"
ON_DISK = [f"k{i}" for i in range(11)]


def start_on(start_pool: StartPool, name: str, folder: Path) -> LocalPool:
    sample = SAMPLES / f"stored-{name}"
    cluster = start_pool(nodes=1, metas=1, replicas=1, ledger="sqlite")
    cluster.kill("node:0", "meta:0")
    ledger = sqlite_file(cluster)
    shutil.rmtree(ledger.parent)
    ledger.parent.mkdir()
    ledger.write_bytes(gzip.decompress((sample / "ledger.db.gz").read_bytes()))
    drive = folder / "rangewell.disk"
    drive.touch(mode=0o600)
    with drive.open("r+b") as file:
        file.truncate(16 << 20)
        for offset, block in struct.iter_unpack("<Q4096s", (sample / "disk").read_bytes()):
            file.seek(offset)
            file.write(block)
    cluster.processes["node:0"]["argv"] += ["--disk", str(folder), "--disk-size", "16MiB"]
    cluster.set_id(output_of("pool-id", f"--ledger=sqlite:{ledger}"))
    cluster.restart("meta:0", "node:0")
    return cluster


def assert_whole(cluster: LocalPool, keys: list[str]) -> None:
    with cluster.connect() as pool:
        for key in keys:
            read = eventually(lambda key=key: bytes(pool.read(key, timeout=PATIENCE)), despite=TRANSIENT)
            assert read == (f"{key};".encode() * 8192)[:8192]


@pytest.mark.parametrize("name", ["217af9ec", "af5ea743", "63604b1b"])
def test_the_disk_is_served_but_for_what_the_ledgers_logs_removed(
    start_pool: StartPool,
    disks: Path,  # noqa: F811
    name: str,
) -> None:
    cluster = start_on(start_pool, name, disks)
    cluster.await_page("node:0", "/readyz")
    assert_whole(cluster, [key for key in ON_DISK if key != "k1"])
    with cluster.connect() as pool:
        assert eventually(lambda: pool.stat_many(["k1"], timeout=PATIENCE), despite=TRANSIENT) == [None]
        assert pool.quota("tenant", timeout=PATIENCE) == (None if name == "217af9ec" else 1 << 20)


def test_a_disk_that_was_held_is_served_only_when_the_operator_says(
    start_pool: StartPool,
    disks: Path,  # noqa: F811
) -> None:
    cluster = start_on(start_pool, "af5ea743/held", disks)
    eventually(lambda: b"11 replicas" in cluster.recover().stdout)
    with cluster.connect() as pool, contextlib.suppress(*TRANSIENT):
        assert not any(pool.stat_many(ON_DISK))
    assert cluster.recover("--keep-unproved").returncode == 0
    assert_whole(cluster, ON_DISK)

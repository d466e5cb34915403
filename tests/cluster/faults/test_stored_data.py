"""Today's servers start on the ledger and the disk that 217af9ec left. The sample has a README."""

import gzip
import shutil
import struct
from collections.abc import Callable
from pathlib import Path

from cluster.faults.test_disks import disks  # noqa: F401
from cluster.ledger_cells import sqlite_file
from local_pool import PATIENCE, TRANSIENT, LocalPool, eventually

SAMPLE = Path(__file__).parents[2] / "unit/node/stored-217af9ec"


def test_the_disk_is_served_but_for_what_the_ledgers_logs_removed(
    start_pool: Callable[..., LocalPool],
    disks: Path,  # noqa: F811
) -> None:
    cluster = start_pool(nodes=1, metas=1, replicas=1, ledger="sqlite")
    cluster.kill("node:0", "meta:0")
    ledger = sqlite_file(cluster)
    shutil.rmtree(ledger.parent)
    ledger.parent.mkdir()
    ledger.write_bytes(gzip.decompress((SAMPLE / "ledger.db.gz").read_bytes()))
    drive = disks / "rangewell.disk"
    drive.touch(mode=0o600)
    with drive.open("r+b") as file:
        file.truncate(16 << 20)
        for offset, block in struct.iter_unpack("<Q4096s", (SAMPLE / "disk").read_bytes()):
            file.seek(offset)
            file.write(block)
    cluster.processes["node:0"]["argv"] += ["--disk", str(disks), "--disk-size", "16MiB"]
    cluster.restart("meta:0", "node:0")
    cluster.await_page("node:0", "/readyz")

    with cluster.connect() as pool:
        for key in (f"k{i}" for i in range(11) if i != 1):
            read = eventually(lambda key=key: bytes(pool.read(key, timeout=PATIENCE)), despite=TRANSIENT)
            assert read == (f"{key};".encode() * 8192)[:8192]
        assert eventually(lambda: pool.stat_many(["k1"], timeout=PATIENCE), despite=TRANSIENT) == [None]

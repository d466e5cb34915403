"""What a pool's ledger holds, and damage to it. See src/meta/log/ledger_keys.h."""

import base64
import contextlib
import sqlite3
from collections.abc import Callable
from pathlib import Path

from cluster.full_etcd import call
from local_pool import PATIENCE, LocalPool

Cell = tuple[bytes, bytes]
Change = Callable[[bytes, bytes], Cell]

HEADS, LISTS, TOMBSTONES = b"rangewell/logs/head/", b"rangewell/logs/list/", b"rangewell/tombstones/"
VIEWS, VIEWS_HEAD = b"rangewell/views/", b"rangewell/watched/views"


def flipped(data: bytes, offset: int, bits: int) -> bytes:
    changed = bytearray(data)
    changed[offset] ^= bits
    return bytes(changed)


def sqlite_file(cluster: LocalPool) -> Path:
    return cluster.directory / "rangewell-ledger/ledger.db"


def checkpoint(cluster: LocalPool) -> None:
    """Moves every cell from SQLite's write-ahead log into its file."""
    with contextlib.closing(sqlite3.connect(sqlite_file(cluster), PATIENCE)) as ledger:
        assert ledger.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchone()[0] == 0


def cells_in(file: Path) -> list[Cell]:
    with contextlib.closing(sqlite3.connect(file, PATIENCE)) as ledger:
        return ledger.execute("SELECT key, value FROM cells").fetchall()


def cells(cluster: LocalPool, prefix: bytes | tuple[bytes, ...] = b"") -> list[Cell]:
    if cluster.names("etcd"):
        rows = call(cluster, "etcd:0", "kv/range", key="AA==", range_end="AA==")["kvs"]
        found = [(base64.b64decode(row["key"]), base64.b64decode(row["value"])) for row in rows]
    else:
        found = cells_in(sqlite_file(cluster))
    return [cell for cell in found if cell[0].startswith(prefix)]


def damage(cluster: LocalPool, prefix: bytes, change: Change) -> set[Cell]:
    """Changes those cells of a SQLite ledger while the only meta server is down, and starts that again.

    The file then fails its own checksum, so the pool halts.
    """
    cluster.kill("meta:0")
    damaged = {key: change(key, value) for key, value in cells(cluster, prefix)}
    assert damaged
    with contextlib.closing(sqlite3.connect(sqlite_file(cluster), PATIENCE)) as ledger, ledger:
        for key, cell in damaged.items():
            ledger.execute("UPDATE cells SET key = ?, value = ? WHERE key = ?", (*cell, key))
    cluster.restart("meta:0")
    return set(damaged.values())

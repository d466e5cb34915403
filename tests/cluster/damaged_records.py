"""Damage to a record in a SQLite ledger."""

import contextlib
import sqlite3
from collections.abc import Callable

from local_pool import LocalPool

Change = Callable[[bytes, bytes], tuple[bytes, bytes]]


def flipped(data: bytes, offset: int, bits: int) -> bytes:
    changed = bytearray(data)
    changed[offset] ^= bits
    return bytes(changed)


def damage_record(cluster: LocalPool, name: str, change: Change) -> None:
    """Changes the record's key and value while the only meta server is down, and starts that again."""
    cluster.kill("meta:0")
    path = cluster.directory / "rangewell-ledger/ledger.db"
    with contextlib.closing(sqlite3.connect(path)) as ledger, ledger:
        cells = ledger.execute("SELECT key, value FROM cells")
        [(key, value)] = [cell for cell in cells if cell[0].endswith(f"/{name}".encode())]
        ledger.execute("UPDATE cells SET key = ?, value = ? WHERE key = ?", (*change(key, value), key))
    cluster.restart("meta:0")

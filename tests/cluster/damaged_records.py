"""Damage to a record in a SQLite ledger."""

import contextlib
import sqlite3
from collections.abc import Callable

from local_pool import PATIENCE, LocalPool

Change = Callable[[bytes, bytes], tuple[bytes, bytes]]


def flipped(data: bytes, offset: int, bits: int) -> bytes:
    changed = bytearray(data)
    changed[offset] ^= bits
    return bytes(changed)


def _ledger(cluster: LocalPool) -> contextlib.closing[sqlite3.Connection]:
    return contextlib.closing(sqlite3.connect(cluster.directory / "rangewell-ledger/ledger.db", PATIENCE))


def cells(cluster: LocalPool) -> list[tuple[bytes, bytes]]:
    with _ledger(cluster) as ledger:
        return ledger.execute("SELECT key, value FROM cells").fetchall()


def damage_record(cluster: LocalPool, name: str, change: Change) -> tuple[bytes, bytes]:
    """Changes the record's key and value while the only meta server is down, and starts that again."""
    cluster.kill("meta:0")
    [(key, value)] = [cell for cell in cells(cluster) if cell[0].endswith(f"/{name}".encode())]
    damaged = change(key, value)
    with _ledger(cluster) as ledger, ledger:
        ledger.execute("UPDATE cells SET key = ?, value = ? WHERE key = ?", (*damaged, key))
    cluster.restart("meta:0")
    return damaged

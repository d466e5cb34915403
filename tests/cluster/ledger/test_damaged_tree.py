"""Damage to the tree in a SQLite ledger's file."""

import contextlib
import sqlite3
import struct

from cluster.ledger_cells import cells, checkpoint, flipped
from cluster.workload import fill
from local_pool import PATIENCE, TRANSIENT, eventually

PAGE, INNER = 4096, 2
SCHEMA = 100  # The type of its page, just after the file's header.


def test_a_page_of_the_ledger_that_hides_its_rows_costs_no_object(start_pool):
    cluster = start_pool(metas=1)
    keys = [f"k{i}" for i in range(300)]
    with cluster.connect() as pool:
        for key in keys:
            eventually(lambda key=key: [pool.put(key, b"x")], despite=TRANSIENT)
    cluster.terminate("meta:0")
    path = cluster.directory / "rangewell-ledger/ledger.db"
    with contextlib.closing(sqlite3.connect(path)) as ledger:
        ledger.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        [[root]] = ledger.execute("SELECT rootpage FROM sqlite_master WHERE name = 'cells'")
    data, page = bytearray(path.read_bytes()), (root - 1) * PAGE
    while data[page] == INNER:  # Down to the first leaf.
        [first_cell] = struct.unpack_from(">H", data, page + 12)
        page = (struct.unpack_from(">I", data, page + first_cell)[0] - 1) * PAGE
    data[page + 4] ^= 1 << data[page + 4].bit_length() - 1  # Its count of rows.
    path.write_bytes(data)

    cluster.restart("meta:0")
    cluster.await_recovery()
    with eventually(cluster.connect, despite=TRANSIENT) as pool:
        found = eventually(lambda: pool.stat_many(keys, PATIENCE), despite=TRANSIENT)
    assert all(found)


def test_a_meta_server_starts_though_its_ledgers_first_page_is_damaged(start_pool):
    cluster = start_pool(metas=1)
    objects = fill(cluster, count=1)
    cluster.kill("meta:0")
    checkpoint(cluster)
    assert cells(cluster)
    path = cluster.directory / "rangewell-ledger/ledger.db"
    path.write_bytes(flipped(path.read_bytes(), SCHEMA, 1))

    cluster.restart("meta:0")
    cluster.await_recovery()
    with eventually(cluster.connect, despite=TRANSIENT) as pool:
        assert all(eventually(lambda: pool.stat_many(list(objects), PATIENCE), despite=TRANSIENT))

"""A slip while a ledger is moved."""

import contextlib
import sqlite3
import time

import rangewell
from cluster.workload import fill
from local_pool import TRANSIENT, eventually

NEW_POOL_AND_MORE = 20


def test_a_pool_serves_again_once_every_meta_server_names_the_moved_ledger_and_it_is_recovered(start_pool):
    cluster = start_pool()
    fill(cluster, count=1)
    old, new = cluster.directory / "rangewell-ledger/ledger.db", cluster.directory / "moved.db"
    cluster.terminate(*cluster.names("meta"))
    with contextlib.closing(sqlite3.connect(old)) as source, contextlib.closing(sqlite3.connect(new)) as copy:
        source.backup(copy)

    def move(name: str) -> None:
        argv = cluster.processes[name]["argv"]
        argv[argv.index("--ledger") + 1] = f"sqlite:{new}"
        cluster.restart(name)

    cluster.restart("meta:0")  # By mistake, on the old file.
    cluster.await_ready()
    with cluster.connect() as pool:
        for i in range(30):
            eventually(lambda i=i: [pool.put(f"later{i}", b"data")], despite=TRANSIENT)
    time.sleep(2)  # For the nodes' heartbeats.
    move("meta:1")
    time.sleep(5)
    cluster.terminate("meta:0")
    move("meta:0")
    cluster.await_recovery()

    until, read = time.monotonic() + NEW_POOL_AND_MORE, False
    while not read and time.monotonic() < until:
        with contextlib.suppress(*TRANSIENT), rangewell.connect(cluster.address, timeout=1) as pool:
            read = bool(pool.read("k0", timeout=1))
    assert read, "the pool is down, though the nodes have every object"

"""A list of meta servers that names another pool's by mistake misleads no client and no node."""

import contextlib
import sqlite3
from collections.abc import Callable
from pathlib import Path

import pytest

import rangewell
from cluster.secured import output_of
from cluster.workload import fill
from local_pool import PATIENCE, TRANSIENT, LocalPool, eventually

SMALL = {"nodes": 1, "replicas": 1, "metas": 1}


def test_a_client_that_is_given_two_pools_does_not_connect(start_pool):
    ours, theirs = start_pool(**SMALL), start_pool(**SMALL)

    def refused() -> bool:
        with pytest.raises((ValueError, rangewell.Unavailable)) as refusal:
            rangewell.connect(f"{ours.address},{theirs.address}", timeout=1)
        return refusal.type is ValueError and "different pools" in str(refusal.value)

    eventually(refused)


@pytest.mark.parametrize("stop", ["pause", "kill"])
def test_nor_does_it_while_its_own_is_silent(start_pool: Callable[..., LocalPool], stop: str) -> None:
    ours, theirs = start_pool(**SMALL), start_pool(**SMALL)
    getattr(ours, stop)("meta:0")

    def refused() -> bool:
        with pytest.raises(rangewell.Unavailable) as refusal:
            rangewell.connect(f"{ours.address},{theirs.address}", timeout=1)
        return f"no meta server answers at {ours.address}" in str(refusal.value)

    eventually(refused)
    rangewell.connect(f"{theirs.id}@{ours.address},{theirs.address}", timeout=PATIENCE).close()


def test_a_server_that_has_just_left_keeps_no_client_out(start_pool: Callable[..., LocalPool]) -> None:
    cluster = start_pool(nodes=1, replicas=1, metas=2)
    with cluster.connect() as pool:
        eventually(lambda: len(pool.status()["metas"]) == 2, despite=TRANSIENT)
        cluster.kill("meta:1")
        cluster.connect().close()
        eventually(lambda: len(pool.status()["metas"]) == 1, despite=TRANSIENT)
    cluster.connect().close()


def give_address_to(theirs: LocalPool, ours: LocalPool) -> None:
    """Our second meta server comes back as one of their pool."""
    ours.terminate("meta:1")
    argv, other_argv = ours.processes["meta:1"]["argv"], theirs.processes["meta:0"]["argv"]
    argv[argv.index("--ledger") + 1] = other_argv[other_argv.index("--ledger") + 1]
    argv[argv.index("--pool-id") + 1] = theirs.id
    ours.restart("meta:1")
    with theirs.connect() as other:
        eventually(
            lambda: sum(meta["shards"] > 0 for meta in other.status()["metas"]) == 2, despite=TRANSIENT
        )


@pytest.mark.parametrize("stop", ["kill", "terminate"])
def test_a_client_stays_with_its_pool_while_that_is_down(start_pool, stop):
    ours, theirs = start_pool(nodes=1, replicas=1, metas=2), start_pool(**SMALL)
    objects = fill(ours, count=1)
    with ours.connect() as pool:
        give_address_to(theirs, ours)
        getattr(ours, stop)("meta:0")
        for _ in range(8):
            with pytest.raises(TRANSIENT):
                pool.read("k0", timeout=0.25)
        ours.restart("meta:0")
        assert eventually(lambda: pool.read("k0"), despite=TRANSIENT) == objects["k0"]


def test_a_client_follows_its_servers_to_a_pool_in_another_ledger(start_pool):
    cluster = start_pool(**SMALL)
    with cluster.connect() as pool:
        cluster.kill("meta:0", "node:0")
        ledger = f"sqlite:{cluster.directory}/other.db"
        cluster.set_id(output_of("init", "--ledger", ledger))
        argv = cluster.processes["meta:0"]["argv"]
        argv[argv.index("--ledger") + 1] = ledger
        cluster.restart("meta:0", "node:0")
        assert eventually(lambda: pool.put("k", b"x"), despite=TRANSIENT)


def test_a_server_that_comes_back_in_another_pool_serves_none_of_its_old_clients(start_pool):
    ours, theirs = start_pool(nodes=1, replicas=1, metas=2), start_pool(nodes=2, replicas=1, metas=1)
    keys = [f"k{i}" for i in range(24)]  # One in four is the server's in both pools.
    with theirs.connect() as pool:
        for key in keys:
            eventually(lambda key=key: [pool.put(key, b"theirs")], despite=TRANSIENT)
    with ours.connect() as pool, theirs.connect() as other:
        ours.pause("meta:0")  # So the client gets no newer map.
        ours.kill("meta:1")
        argv, other_argv = ours.processes["meta:1"]["argv"], theirs.processes["meta:0"]["argv"]
        argv[argv.index("--ledger") + 1] = other_argv[other_argv.index("--ledger") + 1]
        ours.set_id(theirs.id)
        ours.restart("meta:1")
        eventually(
            lambda: sum(meta["shards"] > 0 for meta in other.status()["metas"]) == 2, despite=TRANSIENT
        )
        for key in keys:
            with pytest.raises(TRANSIENT):
                pool.read(key, timeout=0.05)
            with pytest.raises(TRANSIENT):
                pool.put(f"new-{key}", b"ours", timeout=0.05)
        ours.resume("meta:0")


def test_a_standby_mirrors_nothing_of_an_owner_that_comes_back_in_another_pool(start_pool):
    ours, theirs = start_pool(nodes=1, replicas=1, metas=2), start_pool(nodes=2, replicas=1, metas=1)
    keys = [f"k{i}" for i in range(64)]  # One in four is the server's in both pools.
    with theirs.connect() as pool:
        for key in keys:
            eventually(lambda key=key: [pool.put(key, b"theirs")], despite=TRANSIENT)
    argv, other_argv = ours.processes["meta:1"]["argv"], theirs.processes["meta:0"]["argv"]
    flag = argv.index("--ledger") + 1
    ledger = sqlite3.connect(argv[flag].removeprefix("sqlite:"), isolation_level=None, timeout=PATIENCE)
    with contextlib.closing(ledger), ours.connect() as pool, theirs.connect() as other:
        eventually(lambda: all(meta["shards"] > 0 for meta in pool.status()["metas"]), despite=TRANSIENT)
        ledger.execute("BEGIN IMMEDIATE")  # So the standby cannot expel the owner, and goes on calling it.
        ours.kill("meta:1")
        argv[flag] = other_argv[other_argv.index("--ledger") + 1]
        ours.set_id(theirs.id)
        ours.restart("meta:1")
        eventually(
            lambda: sum(meta["shards"] > 0 for meta in other.status()["metas"]) == 2, despite=TRANSIENT
        )
        for key in keys:
            with pytest.raises((rangewell.Miss, *TRANSIENT)):
                pool.read(key, timeout=0.05)


def test_a_connected_client_still_gives_its_status_once_it_has_heard_another_pool(start_pool):
    ours, theirs = start_pool(nodes=1, replicas=1, metas=2), start_pool(**SMALL)
    with ours.connect() as pool:
        own = eventually(pool.status, despite=TRANSIENT)["pool_id"]
        give_address_to(theirs, ours)
        for _ in range(5):  # Each asks every server.
            assert eventually(pool.status, despite=TRANSIENT)["pool_id"] == own


def test_a_client_does_not_go_over_to_a_pool_at_a_former_members_address(
    start_pool: Callable[..., LocalPool],
) -> None:
    cluster = start_pool(nodes=1, replicas=1, metas=2)
    with rangewell.connect(cluster.processes["meta:0"]["listen"], timeout=PATIENCE) as pool:

        def await_members(count: int) -> None:
            eventually(lambda: sum(meta["up"] for meta in pool.status()["metas"]) == count, despite=TRANSIENT)

        await_members(2)
        cluster.terminate("meta:1")
        await_members(1)
        cluster.kill("meta:0", "node:0")

        def change(name: str, flag: str, value: str) -> None:
            argv = cluster.processes[name]["argv"]
            argv[argv.index(flag) + 1] = value

        # The other pool's ledger has the same name, as in a container.
        ledger = cluster.ledger_flags()[0].removeprefix("--ledger=")
        path = Path(ledger.removeprefix("sqlite:"))
        for file in list(path.parent.glob(f"{path.name}*")):
            file.rename(file.with_name(f"own-{file.name}"))
        own_id = cluster.id
        cluster.set_id(output_of("init", "--ledger", ledger))
        cluster.restart("meta:1")
        change("node:0", "--pool", address := cluster.processes["meta:1"]["listen"])
        cluster.add_node("node:1")
        with eventually(lambda: [rangewell.connect(address)], despite=TRANSIENT)[0] as other:
            eventually(lambda: [other.put("k", b"theirs")], despite=TRANSIENT)
        for _ in range(12):
            with pytest.raises(TRANSIENT):
                pool.read("k", timeout=0.25)

        change("meta:0", "--ledger", f"sqlite:{path.with_name(f'own-{path.name}')}")
        change("node:0", "--pool", cluster.processes["meta:0"]["listen"])
        cluster.set_id(own_id)
        cluster.restart("meta:0", "node:0")
        assert eventually(lambda: pool.stat_many(["k"]), despite=TRANSIENT) == [None]

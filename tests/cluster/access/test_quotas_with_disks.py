"""A quota evicts only for a put, and no more than that adds, or when it is lowered."""

import contextlib
import shutil
import tempfile
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

import pytest

import rangewell
from local_pool import PATIENCE, PROGRAM, TRANSIENT, LocalPool, eventually

SIZE, MIB = 128 << 10, 1 << 20


@pytest.fixture
def disks() -> Iterator[Path]:
    """Beside the program, since /tmp may have no direct I/O."""
    yield (folder := Path(tempfile.mkdtemp(prefix="disks-", dir=Path(PROGRAM).parent)))
    shutil.rmtree(folder)


def put(pool: rangewell.Pool, keys: Iterable[str]) -> None:
    for key in keys:
        eventually(lambda key=key: pool.put(key, bytes(SIZE), timeout=PATIENCE) or True, despite=TRANSIENT)
        time.sleep(0.005)


def stored(pool: rangewell.Pool, keys: list[str]) -> list[str]:
    infos = eventually(lambda: pool.stat_many(keys, timeout=PATIENCE), despite=TRANSIENT)
    return [key for key, info in zip(keys, infos, strict=True) if info is not None]


def numbered(prefix: str, count: int) -> list[str]:
    return [f"{prefix}{i}" for i in range(count)]


def set_quota(pool: rangewell.Pool, size: int) -> None:
    eventually(lambda: pool.set_quota("default", size, timeout=PATIENCE) or True, despite=TRANSIENT)


def add_node(cluster: LocalPool, name: str, memory: int, disks: Path) -> None:
    flags = f"--disk={disks / name}", "--disk-size=64MiB", "--disk-writes-per-day=100000"
    cluster.add_node(name, memory, flags)
    cluster.await_page(name, "/readyz")


def metric(cluster: LocalPool, node: str, name: str) -> float:
    lines = cluster.get(node, "/metrics")[1].splitlines()
    return sum(float(line.split()[1]) for line in lines if line.startswith(f"rangewell_node_{name} "))


def evictions(cluster: LocalPool, *nodes: str) -> int:
    return int(sum(metric(cluster, node, "evictions_total") for node in nodes))


def test_one_put_after_a_drain_evicts_no_more_than_its_size(start_pool, disks) -> None:
    cluster, keys = start_pool(nodes=1, replicas=1, metas=1), numbered("old", 300)
    cluster.kill("node:0")
    add_node(cluster, "node:1", 16 * MIB, disks)
    with cluster.connect() as pool:
        put(pool, keys)
        cluster.restart("node:0")
        cluster.await_ready()
        set_quota(pool, 16 * MIB)
        time.sleep(1)
        eventually(lambda: cluster.run("drain", cluster.processes["node:1"]["listen"]).returncode == 0)
        before = len(stored(pool, keys))
        put(pool, numbered("new", 135))  # The quota has room for 128.
        time.sleep(2)
        lost = before - len(stored(pool, keys))
    assert lost <= 150, f"135 puts evicted {lost} objects of their size"


def test_a_drain_evicts_nothing_when_surplus_copies_replace_replicas_on_a_disk(start_pool, disks) -> None:
    cluster, keys = start_pool(nodes=2, metas=1, shedding="off"), numbered("k", 300)
    cluster.kill("node:0", "node:1")
    add_node(cluster, "node:2", 64 * MIB, disks)
    add_node(cluster, "node:3", 16 * MIB, disks)
    with cluster.connect() as pool:
        put(pool, keys)
        add_node(cluster, "node:4", 16 * MIB, disks)
        cluster.pause("node:2")
        with contextlib.suppress(AssertionError):
            eventually(lambda: metric(cluster, "node:4", "replicas") >= len(keys))
        cluster.resume("node:2")
        cluster.await_ready(nodes=3)
        time.sleep(3)
        set_quota(pool, 280 * SIZE)  # The two small nodes have room for 256.
        time.sleep(1)
        before = evictions(cluster, "node:2", "node:4")
        cluster.run("drain", cluster.processes["node:3"]["listen"])
        time.sleep(2)
        evicted = evictions(cluster, "node:2", "node:4") - before
    assert not evicted, f"{evicted} replicas were evicted"


def test_an_object_over_a_quota_that_has_just_been_set_costs_no_other(start_pool) -> None:
    cluster = start_pool(nodes=1, replicas=1, metas=3)
    for name in numbered("tenant", 20):
        with cluster.connect(name) as pool:
            put(pool, ["small"])
            eventually(
                lambda name=name: pool.set_quota(name, SIZE, timeout=PATIENCE) or True, despite=TRANSIENT
            )
            with contextlib.suppress(ValueError, *TRANSIENT):
                pool.put("large", bytes(2 * SIZE))
            eventually(lambda: not stored(pool, ["large"]))
            assert stored(pool, ["small"])


def test_an_object_over_a_quota_that_has_just_been_set_is_refused(start_pool) -> None:
    cluster = start_pool(nodes=1, replicas=1, metas=3)
    for name in numbered("tenant", 60):
        with cluster.connect(name) as pool, contextlib.suppress(ValueError, *TRANSIENT):
            pool.set_quota(name, SIZE)
            assert not pool.put("large", bytes(2 * SIZE)), "twice the quota was stored"

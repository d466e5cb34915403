"""Damage to a shard's log halts the pool, and `rangewell recover` then loses and revives nothing."""

import shutil
from collections.abc import Callable
from pathlib import Path

import pytest

from cluster.faults.test_disks import disks  # noqa: F401
from cluster.ledger.mishaps import await_puts
from cluster.ledger_cells import (
    HEADS,
    LISTS,
    TOMBSTONES,
    VIEWS,
    VIEWS_HEAD,
    Cell,
    Change,
    cells,
    checkpoint,
    damage,
    flipped,
    sqlite_file,
)
from cluster.workload import assert_readable_again, await_miss, fill, holders
from local_pool import PATIENCE, TRANSIENT, LocalPool, eventually

StartPool = Callable[..., LocalPool]

RESUMED = "the pool is no longer halted"


def two_bits(key: bytes, value: bytes) -> Cell:
    return key, flipped(value, -1, 3)


DAMAGE: dict[str, tuple[bytes, Change]] = {
    "two bits": (HEADS, two_bits),
    "a byte of the pool's id": (HEADS, lambda key, value: (key, flipped(value, 8, 0xFF))),
    "all of its value": (HEADS, lambda key, value: (key, bytes(len(value)))),
    "the start of its key": (HEADS, lambda key, value: (flipped(key, 0, 1), value)),
    "the shard in its key": (HEADS, lambda key, value: (flipped(key, len(HEADS), 1), value)),
    "the end of its key": (HEADS, lambda key, value: (flipped(key, -1, 0x40), value)),
    "its list of drives": (LISTS, two_bits),
    "the key of that list": (LISTS, lambda key, value: (flipped(key, -1, 1), value)),
    "the head of the views": (VIEWS_HEAD, two_bits),
    "the views' lists of nodes": (VIEWS, two_bits),
    "the keys of those lists": (VIEWS, lambda key, value: (flipped(key, -1, 0x40), value)),
}


def meta_log(cluster: LocalPool) -> str:
    return (cluster.directory / "meta-0.log").read_text()


@pytest.mark.parametrize("what", DAMAGE)
def test_a_damaged_log_costs_no_object(start_pool: StartPool, disks: Path, what: str) -> None:  # noqa: F811
    cluster = start_pool(metas=1)
    if DAMAGE[what][0] == LISTS:  # Only a pool that has a drive has one.
        cluster.terminate("node:0")
        cluster.processes["node:0"]["argv"] += ["--disk", str(disks), "--disk-size", "16MiB"]
        cluster.restart("node:0")
        cluster.await_page("node:0", "/readyz")
        cluster.await_ready()
        eventually(lambda: cells(cluster, LISTS))
    objects, heads = fill(cluster), dict(cells(cluster, HEADS)).keys()
    damaged = damage(cluster, *DAMAGE[what])
    cluster.await_recovery()
    assert_readable_again(cluster, objects)
    with cluster.connect() as pool:
        assert not pool.put("k0", b"other", timeout=PATIENCE)

    eventually(lambda: not damaged & set(cells(cluster, HEADS)))
    eventually(lambda: dict(cells(cluster, HEADS)).keys() == heads)
    cluster.await_ready()
    cluster.kill("meta:0")
    cluster.restart("meta:0")
    assert_readable_again(cluster, objects)
    await_puts(cluster)
    assert meta_log(cluster).count(RESUMED) == 1


def test_a_damaged_log_costs_no_object_of_a_holder_that_is_away(start_pool: StartPool) -> None:
    cluster = start_pool(metas=1)
    objects = fill(cluster, count=1, replicas=1)
    [holder] = holders(cluster, objects)["k0"]
    cluster.pause(holder)
    damage(cluster, HEADS, two_bits)
    cluster.await_recovery("--keep-unproved")
    with cluster.connect() as pool:
        await_miss(pool, "k0")
    cluster.resume(holder)
    eventually(lambda: b"Done" in cluster.recover("--keep-unproved").stdout)
    cluster.await_page(holder, "/readyz")
    cluster.await_ready()
    assert_readable_again(cluster, objects)


@pytest.mark.parametrize("prefix", [HEADS, TOMBSTONES], ids=["its head", "its tombstones"])
def test_a_damaged_log_brings_back_nothing_that_was_removed(start_pool: StartPool, prefix: bytes) -> None:
    cluster = start_pool(metas=1)
    cluster.kill(*cluster.processes)
    shutil.rmtree(sqlite_file(cluster).parent)
    sqlite_file(cluster).parent.mkdir()
    # One shard, so that the tombstones overflow its head.
    cluster.run(
        "init",
        "--just-created",
        f"--pool-id={cluster.id}",
        "--shards=1",
        f"--ledger=sqlite:{sqlite_file(cluster)}",
        check=True,
    )
    cluster.restart(*cluster.processes)
    cluster.await_ready()
    kept, removed = fill(cluster, count=4, replicas=3), fill(cluster, count=40, prefix="removed", replicas=3)
    with cluster.connect() as pool:
        cluster.pause("node:0")
        assert all(pool.remove(key, timeout=PATIENCE) for key in removed)

    damage(cluster, prefix, two_bits)
    cluster.resume("node:0")
    cluster.await_recovery("--drop-unproved")
    cluster.await_ready()
    with cluster.connect() as pool:
        for key in removed:
            await_miss(pool, key)
        eventually(lambda: [node["replicas"] for node in pool.status(PATIENCE)["nodes"]] == [len(kept)] * 3)
    assert_readable_again(cluster, kept)


@pytest.mark.parametrize("where", ["its folder", "its shard", "its shard, which becomes another's"])
def test_a_key_that_is_damaged_in_the_file_costs_no_object(start_pool: StartPool, where: str) -> None:
    """Unlike an UPDATE, that leaves the row out of order in SQLite's tree."""
    cluster = start_pool(metas=1)
    objects = {f"item{i:04}": b"%d" % i for i in range(2000)}
    with cluster.connect() as pool:
        eventually(lambda: all(isinstance(o, bool) for o in pool.put_many(objects, PATIENCE)))
    cluster.kill("meta:0")
    checkpoint(cluster)
    heads = cells(cluster, HEADS)
    data = sqlite_file(cluster).read_bytes()
    key, value = next(head for head in heads[1:-8] if b"".join(head) in data)
    damaged = {
        "its folder": flipped(key, len(HEADS) - 2, 1),
        "its shard": flipped(key, -1, 0x40),
    }.get(where, heads[heads.index((key, value)) + 6][0])
    sqlite_file(cluster).write_bytes(data.replace(key + value, damaged + value))

    cluster.restart("meta:0")
    cluster.await_recovery()
    assert_readable_again(cluster, objects)
    with cluster.connect() as pool:
        for name in objects:
            eventually(lambda name=name: [pool.remove(name, timeout=PATIENCE)], despite=TRANSIENT)
        assert not any(pool.stat_many(objects, timeout=PATIENCE))
    assert not set(heads) & set(cells(cluster))  # Its neighbours could all be written again.

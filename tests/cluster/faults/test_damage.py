"""Bits flip in a node's memory. The damaged bytes are never delivered."""

import os
import re
from pathlib import Path

import pytest

import rangewell
from cluster.workload import assert_readable, await_miss, holders
from local_pool import PATIENCE, TRANSIENT, LocalPool, contents, eventually

DATA = contents(3_000_000, "damage")
SPOT = 1_234_567


def flip_a_bit(cluster: LocalPool, node: str, data: bytes = DATA) -> None:
    """In every copy of data[SPOT] that the process holds."""
    process = Path("/proc", str(cluster.processes[node]["pid"]))
    needle, flips = data[SPOT : SPOT + 32], 0
    with (process / "mem").open("r+b", buffering=0) as memory:
        for *bounds, name in re.findall(r"^(\w+)-(\w+) rw(.*)", (process / "maps").read_text(), re.M):
            start, end = (int(bound, 16) for bound in bounds)
            # A slab that cannot be shared has no name. A sanitizer's shadow is vast.
            if "rangewell-slab" not in name and not 16 << 20 <= end - start <= 256 << 20:
                continue
            for found in re.finditer(re.escape(needle), os.pread(memory.fileno(), end - start, start)):
                flips += os.pwrite(memory.fileno(), bytes([needle[0] ^ 1]), start + found.start())
    assert flips, "the replica was not found"


@pytest.mark.parametrize(
    "ranges", [[(0, len(DATA))], [(SPOT - 10, 20)], [(SPOT, 1)]], ids=["all", "some", "one"]
)
def test_damage_to_every_replica_gives_an_error_and_then_a_miss(start_pool, ranges):
    cluster = start_pool(nodes=2)
    with cluster.connect() as pool:
        pool.put("k", DATA)
        for node in cluster.names("node"):
            flip_a_bit(cluster, node)
        with pytest.raises((rangewell.Corrupt, rangewell.Miss)) as failure:
            pool.read("k", ranges, timeout=PATIENCE)
        # The repair of the first replica may find the damage in the second before the reader gets there.
        assert pool.counters()["failed_checks"] >= (2 if failure.type is rangewell.Corrupt else 1)
        eventually(lambda: pool.stat_many(["k"]) == [None], despite=TRANSIENT)
        for log in ("node-0.log", "node-1.log"):
            assert "is damaged in memory" in (cluster.directory / log).read_text()
        await_miss(pool, "k")


def test_a_damaged_replica_is_passed_over_and_rebuilt(start_pool):
    cluster = start_pool()
    with cluster.connect() as pool:
        pool.put("k", DATA)
    damaged, sound = holders(cluster, ["k"])["k"]
    flip_a_bit(cluster, damaged)

    def met_the_damage() -> bool:
        with cluster.connect() as pool:
            assert pool.read("k", timeout=PATIENCE) == DATA
            return pool.counters()["failed_checks"] > 0

    eventually(met_the_damage)
    with cluster.connect() as pool:
        eventually(lambda: sum(meta["repairs"] for meta in pool.status(PATIENCE)["metas"]) > 0)
    eventually(lambda: len(holders(cluster, ["k"])["k"]) == 2)
    cluster.kill(sound)
    assert_readable(cluster, {"k": DATA})


def test_a_repair_does_not_copy_damage(start_pool):
    cluster = start_pool()
    with cluster.connect() as pool:
        pool.put("k", DATA)
        damaged, sound = holders(cluster, ["k"])["k"]
        flip_a_bit(cluster, damaged)
        cluster.kill(sound)
        eventually(lambda: pool.stat_many(["k"]) == [None], despite=TRANSIENT)
        await_miss(pool, "k")

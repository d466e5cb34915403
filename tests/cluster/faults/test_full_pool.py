"""What a full pool keeps, on real processes. tests/sim/stories/repair/shedding.cc has the faults."""

import contextlib
from collections.abc import Callable

import pytest

import rangewell
from local_pool import PATIENCE, TRANSIENT, LocalPool, contents, eventually, run_program

SIZE = 200_000
NODES, OBJECTS_PER_NODE = 4, 80  # In 16 MiB.


def fill(pool: rangewell.Pool, share: float, name: str = "") -> list[str]:
    """Puts objects of which one copy each would take this share of the pool."""
    keys = [f"{name}{i}" for i in range(int(share * NODES * OBJECTS_PER_NODE))]
    for key in keys:
        assert pool.put(key, contents(SIZE, len(key)), timeout=PATIENCE)
    return keys


def copies(pool: rangewell.Pool, keys: list[str]) -> list[int]:
    return [len(info.holders) if info else 0 for info in pool.stat_many(keys, timeout=PATIENCE)]


def test_older_objects_lose_their_spares_and_stat_says_so(start_pool):
    cluster = start_pool(nodes=NODES, memory="16MiB")
    with cluster.connect() as pool:
        pool.put("exact", contents(SIZE, 0), replicas=2, timeout=PATIENCE)
        keys = fill(pool, 0.75)
        eventually(lambda: copies(pool, keys[:20]) == [1] * 20)
        assert 0 not in copies(pool, keys)
        assert copies(pool, ["exact", *keys[-5:]]) == [2] * 6
        assert sum(meta["single_copy"] for meta in pool.status(PATIENCE)["metas"]) >= 20
        assert pool.read(keys[0], timeout=PATIENCE) == contents(SIZE, 1)
    assert (
        "becomes a miss if that node dies"
        in run_program("stat", keys[0], "--pool", cluster.address).stdout.decode()
    )


def test_when_a_node_dies_with_every_meta_server_only_its_replicas_are_made_again(start_pool):
    cluster = start_pool(nodes=NODES, memory="16MiB")
    with cluster.connect() as pool:
        keys = fill(pool, 1.5)
        pool.put("exact", contents(SIZE, 0), replicas=2, timeout=PATIENCE)
        holder = cluster.name_at(pool.stat("exact", timeout=PATIENCE).holders[0])
    cluster.kill(holder, *cluster.names("meta"))
    cluster.restart(*cluster.names("meta"))
    cluster.add_node(f"node:{NODES}")  # A repair evicts nothing, so it needs room.

    def made_good() -> bool:
        with cluster.connect() as pool:
            metas = pool.status(PATIENCE)["metas"]
            return copies(pool, ["exact"]) == [2] and sum(meta["under_replicated"] for meta in metas) == 0

    eventually(made_good, despite=TRANSIENT)
    with cluster.connect() as pool:
        # Only the young objects had two replicas, and only half of those had one on the dead node.
        assert sum(meta["repairs"] for meta in pool.status(PATIENCE)["metas"]) < len(keys) / 8


def test_an_operator_can_turn_shedding_off(start_pool):
    with start_pool(nodes=NODES, memory="16MiB", shedding="off").connect() as pool:
        keys = fill(pool, 0.75)
        eventually(lambda: copies(pool, keys[:20]) == [0] * 20)
        eventually(lambda: sum(node["evictions"] for node in pool.status(PATIENCE)["nodes"]) > 0)
        assert sum(node["sheds"] for node in pool.status(PATIENCE)["nodes"]) == 0


def test_an_object_that_is_being_read_outlives_writes_that_turn_the_pool_over_between_reads(start_pool):
    with start_pool(nodes=2, memory="16MiB").connect() as pool:
        pool.put("small", b"x" * 1000, replicas=1, timeout=PATIENCE)
        for turn in range(5):
            for _ in range(200):
                assert pool.read("small", timeout=PATIENCE) == b"x" * 1000
            for i in range(4):
                pool.put(f"large{turn}.{i}", bytes(6 << 20), timeout=PATIENCE)
                with contextlib.suppress(rangewell.Miss):
                    pool.read(f"large{turn}.{i}", timeout=PATIENCE)
        assert pool.read("small", timeout=PATIENCE) == b"x" * 1000


def test_the_namespace_that_fills_the_allowance_for_attributes_gives_way(
    start_pool: Callable[..., LocalPool],
) -> None:
    cluster = start_pool(nodes=2, memory="16MiB")
    with cluster.connect(namespace="chat") as chat, cluster.connect(namespace="batch") as batch:
        keys = fill(chat, 0.05)
        for i in range(200):
            batch.put(str(i), b"x", attributes=bytes(256 << 10), timeout=PATIENCE)
        eventually(lambda: copies(batch, ["0", "199"]) == [0, 2])
        assert copies(chat, keys) == [2] * len(keys)


def test_touch_refuses_bad_input(pool):
    pool.touch(["absent"])
    for bad in ("one key", [""], ["k"] * 4097):
        with pytest.raises(ValueError):
            pool.touch(bad)

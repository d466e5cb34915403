"""`put_many`: many objects in one call, with an outcome for each."""

import asyncio
import contextlib
import sqlite3
import threading

import pytest

import rangewell
from local_pool import PATIENCE, contents, eventually


def test_each_key_gets_its_own_outcome_in_order(pool):
    assert pool.put("old", b"kept", timeout=PATIENCE)
    too_large_for_a_node = [bytes(1 << 20)] * 300
    outcomes = pool.put_many(
        [
            ("new", [b"in ", b"pieces"], b"attributes"),
            ("old", b"lost"),
            ("huge", too_large_for_a_node),
            ("new", b"second"),
            ("empty", b""),
        ],
        timeout=PATIENCE,
    )
    assert isinstance(outcomes.pop(2), ValueError)
    assert outcomes == [True, False, False, True]
    assert [pool.read(key) for key in ("new", "old", "empty")] == [b"in pieces", b"kept", b""]
    assert pool.stat("new").attributes == b"attributes"
    assert pool.put_many({}) == []


@pytest.mark.parametrize("count", [1, 2])
def test_an_oversized_object_has_an_outcome_even_with_no_other(pool, count: int) -> None:
    outcomes = pool.put_many({f"huge{i}": [bytes(1 << 20)] * 300 for i in range(count)}, timeout=PATIENCE)
    assert [type(outcome) for outcome in outcomes] == [ValueError] * count


@pytest.mark.parametrize("bad", [("", b"x"), ("k", "text"), ("k",), "k", ("k", b"x", bytes(1 << 20))])
def test_a_malformed_item_stores_nothing(pool, bad):
    with pytest.raises(ValueError):
        pool.put_many([("good", b"x"), bad])
    assert pool.put("good", b"y", timeout=PATIENCE)


def test_a_long_call_under_asyncio(pool):
    objects = {f"k{i}": contents(1000 + i, i) for i in range(500)}
    call = rangewell.AsyncPool(pool).put_many(iter(objects.items()), timeout=PATIENCE, replicas=3)
    assert asyncio.run(call) == [True] * len(objects)
    assert all(pool.read(key, timeout=PATIENCE) == data for key, data in objects.items())
    assert {len(info.holders) for info in pool.stat_many(list(objects))} == {3}


def test_keys_share_the_ledgers_transactions(start_pool, tmp_path):
    cluster = start_pool(metas=1)
    (path,) = tmp_path.rglob("ledger.db")
    with cluster.connect() as pool, contextlib.closing(sqlite3.connect(path)) as ledger:

        def transactions() -> int:
            return ledger.execute("SELECT number FROM revision").fetchone()[0]

        before = transactions()
        assert pool.put_many({f"k{i}": b"x" for i in range(2000)}, timeout=PATIENCE) == [True] * 2000
        assert transactions() - before < 1000


def test_more_than_the_pool_holds_passes_through_it(start_pool):
    cluster = start_pool(nodes=2, memory="96MiB")
    data = contents(4 << 20, "block")
    with cluster.connect() as pool:
        assert pool.put_many({f"k{i}": data for i in range(60)}, timeout=PATIENCE) == [True] * 60


def test_only_acknowledged_keys_are_true_when_nodes_stall(start_pool):
    cluster = start_pool(nodes=2)
    with cluster.connect() as pool:
        cluster.pause("node:1")
        outcomes = pool.put_many({f"k{i}": b"x" for i in range(200)}, timeout=0.2)
        assert len(outcomes) == 200
        assert all(isinstance(outcome, rangewell.Timeout | rangewell.Unavailable) for outcome in outcomes)


def test_closing_ends_a_call_in_flight(start_pool):
    cluster = start_pool(nodes=2)
    pool = cluster.connect()
    outcomes = []
    objects = {f"k{i}": b"x" for i in range(20_000)}
    writer = threading.Thread(target=lambda: outcomes.extend(pool.put_many(objects, timeout=PATIENCE)))
    writer.start()
    eventually(lambda: pool.counters()["puts"] > 0)
    pool.close()
    writer.join()
    assert len(outcomes) == len(objects)
    assert all(outcome is True or isinstance(outcome, rangewell.Unavailable) for outcome in outcomes)
    with cluster.connect() as again:
        stored = [key for key, outcome in zip(objects, outcomes, strict=True) if outcome is True]
        assert None not in again.stat_many(stored, timeout=PATIENCE)


def test_objects_of_over_half_a_node_do_not_refuse_each_other(start_pool):
    data = bytes(40 << 20)
    with start_pool(nodes=2, memory="64MiB").connect() as pool:
        assert pool.put_many({f"k{i}": data for i in range(12)}, timeout=2 * PATIENCE) == [True] * 12


@pytest.mark.parametrize(("count", "size"), [(24, 10 << 20), (100, 1 << 20), (5000, 16_000)])
def test_the_objects_of_a_put_many_do_not_refuse_each_other_on_tiny_nodes(start_pool, count, size):
    data = bytes(size)
    with start_pool(nodes=2, memory="16MiB").connect() as pool:
        assert pool.put_many({f"k{i}": data for i in range(count)}, timeout=2 * PATIENCE) == [True] * count


def test_objects_on_both_sides_of_the_size_that_is_batched_keep_their_bytes_and_attributes(pool):
    sizes = [0, 1, 127, 128, 129, *range(16_380, 16_390), 70_000]
    objects = [
        (f"{size}+{more}", contents(size, more), b"a" * more) for size in sizes for more in (0, 3, 16_384)
    ]
    in_pieces = [(key, [data[:100], data[100:]], attributes) for key, data, attributes in objects]
    assert pool.put_many(in_pieces, timeout=PATIENCE) == [True] * len(objects)
    for key, data, attributes in objects:
        assert pool.read(key, timeout=PATIENCE) == data
        assert pool.stat(key, timeout=PATIENCE).attributes == attributes

"""Nodes are killed, paused and restarted. That may cost time, but never a right answer."""

import contextlib
import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest

import rangewell
from cluster.workload import assert_readable, await_miss, fill, holders, reading
from local_pool import PATIENCE, TRANSIENT, contents, eventually


def test_a_killed_nodes_replicas_are_rebuilt_and_it_is_used_again(start_pool, ledger):
    cluster = start_pool(ledger=ledger)
    objects = fill(cluster)
    assert any("node:0" in nodes for nodes in holders(cluster, objects).values())
    with reading(cluster, objects):
        cluster.kill("node:0")
        assert_readable(cluster, objects)
        objects_since = fill(cluster, prefix="since")
        eventually(lambda: all(nodes == {"node:1", "node:2"} for nodes in holders(cluster, objects).values()))
        cluster.kill("node:1")
        assert_readable(cluster, objects | objects_since)

        cluster.restart("node:0")
        cluster.await_ready(nodes=2)
        newest = fill(cluster, prefix="newest")
    cluster.kill("node:2")
    assert_readable(cluster, newest)


def test_reads_and_puts_go_around_a_paused_node(start_pool):
    cluster = start_pool()
    objects = fill(cluster)
    with reading(cluster, objects):
        cluster.pause("node:0")
        assert_readable(cluster, objects)
        objects_since = fill(cluster, prefix="since")
        cluster.resume("node:0")
    cluster.kill("node:1")
    assert_readable(cluster, objects_since)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_read_outlives_its_holder_in_mid_transfer(start_pool, fault):
    cluster = start_pool(nodes=2, memory="128MiB")
    data = contents(100_000_000, fault)
    with cluster.connect() as pool:
        pool.put("k", data, timeout=PATIENCE)

        def interrupted(victim: str) -> bool:
            """A read can finish before the signal lands, or not be using that holder."""
            struck = False

            def strike(_verified: int) -> None:
                nonlocal struck
                if not struck:
                    getattr(cluster, fault)(victim)
                    struck = True

            retries = pool.counters()["retries"]
            assert pool.read("k", on_progress=strike, timeout=PATIENCE) == data
            if pool.counters()["retries"] > retries:
                return True
            (cluster.restart if fault == "kill" else cluster.resume)(victim)
            cluster.await_ready()
            assert pool.remove("k", timeout=PATIENCE)
            assert pool.put("k", data, timeout=PATIENCE)
            return False

        victims = itertools.cycle(cluster.names("node"))
        eventually(lambda: interrupted(next(victims)))


def test_an_object_with_no_replica_left_becomes_a_miss(start_pool, ledger):
    cluster = start_pool(ledger=ledger)
    with cluster.connect() as pool:
        pool.put("k", b"doomed")
        assert pool.read("k") == b"doomed"
        doomed = holders(cluster, ["k"])["k"]
        cluster.kill(*doomed)
        await_miss(pool, "k")
        cluster.restart(*doomed)
        cluster.await_ready()
        await_miss(pool, "k")
        assert pool.put("k", b"written again", timeout=PATIENCE)
        assert pool.read("k") == b"written again"


def test_too_few_nodes_fail_a_put_cleanly(start_pool):
    cluster = start_pool(nodes=2)
    with cluster.connect() as pool:
        cluster.kill("node:0")
        with pytest.raises((*TRANSIENT, ValueError)):
            pool.put("k", b"needs two", timeout=2)
        await_miss(pool, "k")


def test_a_silent_holder_costs_the_deadline_and_no_late_write(start_pool):
    cluster = start_pool(nodes=1, replicas=1)
    with cluster.connect() as pool:
        pool.put("k", b"data")
        pool.read("k")
        cluster.pause("node:0")
        out = bytearray(4)
        with pytest.raises((rangewell.Timeout, rangewell.Unavailable)):
            pool.read("k", [(0, 4)], into=out, timeout=0.25)
        cluster.resume("node:0")
        assert pool.read("k", timeout=PATIENCE) == b"data"
        assert out == bytes(4)


def test_a_paused_node_brings_back_nothing_that_was_removed(start_pool, ledger):
    cluster = start_pool(ledger=ledger)
    with cluster.connect() as writer, cluster.connect() as reader:
        for key in ["removed", "replaced"]:
            writer.put(key, b"old", replicas=3)
            assert reader.read(key) == b"old"
        cluster.pause("node:0")
        with ThreadPoolExecutor() as threads:
            assert all(threads.map(lambda key: writer.remove(key, timeout=PATIENCE), ["removed", "replaced"]))
        assert writer.put("replaced", b"new", timeout=PATIENCE)

        cluster.resume("node:0")
        assert reader.read("replaced", timeout=PATIENCE) == b"new"
        await_miss(reader, "removed")
        cluster.await_ready()
        cluster.kill("node:1", "node:2")
        await_miss(reader, "removed")
        with contextlib.suppress(rangewell.Error):
            assert reader.read("replaced", timeout=1) == b"new"


def test_an_object_becomes_a_miss_when_every_node_is_dead(start_pool):
    cluster = start_pool(nodes=1, replicas=1, metas=1)
    fill(cluster, count=1)
    with cluster.connect() as pool:
        cluster.kill("node:0")
        await_miss(pool, "k0")
        with pytest.raises(rangewell.Miss):
            eventually(lambda: pool.stat("k0"), despite=TRANSIENT)

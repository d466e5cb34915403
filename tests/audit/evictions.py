"""Scenarios for the model in recency.py. Each has one node, so that every object meets the same memory and drive."""

from random import Random
from time import sleep

import contents
import workloads as work
from cluster import Cluster
from contents import MIB
from scenarios import finish, require, scenario

ALONE = {"nodes": 1, "metas": 1, "etcds": 0, "replicas": 1, "drives": 1, "full": True}


def _keys(name: str, mib: float) -> list[str]:
    """New ones, of about that much in all."""
    keys, left = [], mib * MIB
    while left > 0:
        keys.append(f"fill/{name}.{len(keys)}")
        left -= contents.least_size(keys[-1])
    return keys


def _turn_over(pool: Cluster, name: str, used: list[str], rounds: int) -> None:
    """In each round `used` are read, too seldom to return to memory, and 8 MiB that nobody reads are put."""
    for number in range(rounds):
        pool.clients[0].run(work.read_starts, used)
        pool.clients[0].run(work.put_at_pace, _keys(f"{name}{number}", 8), 8 * MIB)


@scenario("read_drive", cores=1, seconds=30, memory="32MiB", disk="128MiB", **ALONE)
def read_drive(pool: Cluster, rng: Random) -> None:
    """A long stretch of a full drive is all being read, while bursts of puts take the drive round several times."""
    client, used = pool.client(), _keys("used", 48)
    client.run(work.put_at_pace, used + _keys("behind", 34), 32 * MIB)
    for number in range(16):
        client.run(work.read_starts, used)
        client.run(work.put_at_pace, _keys(f"unread{number}", 32), 200 * MIB)
        sleep(1)  # So that they are read too seldom to return to memory.
    require(pool.metric(pool.nodes, "node_disk_evictions_total"), "the drive is overwritten")
    finish(pool, calm=0)


@scenario("read_drive_crashes", cores=1, seconds=65, memory="8MiB", disk="64MiB", **ALONE)
def read_drive_crashes(pool: Cluster, rng: Random) -> None:
    """The objects that are read lie far apart, and their node is killed again and again."""
    keys = _keys("first", 32)
    used = keys[::4]
    pool.client().run(work.put_at_pace, keys + _keys("behind", 10), 8 * MIB)
    _turn_over(pool, "unread", used, 8)
    for crash in range(8):
        with pool.fault("kill", pool.nodes, ["D20"]):
            pool.end("node0")
            pool.start("node0")
            require(pool.await_ready(pool.nodes), "the node is back")
        _turn_over(pool, f"crash{crash}.", used, rng.randint(3, 6))
    require(pool.metric(pool.nodes, "node_disk_evictions_total"), "the drive is overwritten")
    finish(pool, calm=11)  # Until then the last run that crashed counts as a holder.


@scenario("puts_beside_drive", cores=1, seconds=35, memory="64MiB", disk="256MiB", **ALONE)
def puts_beside_drive(pool: Cluster, rng: Random) -> None:
    """Beside a full, idle drive come a put of under an eighth of memory, a burst after promotions, and larger ones."""
    client, keys = pool.client(), _keys("first", 350)
    client.run(work.put_at_pace, keys, 32 * MIB)
    require(pool.metric(pool.nodes, "node_disk_evictions_total"), "the drive is full")

    def put(batch: list[str]) -> None:
        sleep(2)
        require(set(client.run("put_many", batch, 20.0)) == {"ok"}, "the puts succeed")
        client.run(work.stat_all, keys)

    def one_of(mib: float) -> list[str]:
        return [min((f"big/{number}" for number in range(500)), key=lambda k: abs(contents.least_size(k) - mib * MIB))]

    put(one_of(7.7))
    reader = pool.client()
    reader.run("repeat", work.read_in_rhythm, 1000, keys[-400:-360], 0.2)
    sleep(2)
    put(_keys("burst", 5))
    require(pool.metric(pool.nodes, "node_disk_promotions_total"), "objects have returned to memory")
    reader.run("stop")
    put(one_of(15))
    put(_keys("flood", 24))
    finish(pool, calm=0)


@scenario("reads_stop", cores=1, seconds=30, memory="16MiB", **ALONE)
def reads_stop(pool: Cluster, rng: Random) -> None:
    """All of a full node's objects are read five times a second. That stops, and new objects come soon after."""
    client, keys = pool.client(), _keys("old", 20)
    client.run(work.put_at_pace, keys, 32 * MIB)
    for turn, pause in enumerate([1.1, 1.3, 1.5, 3.0]):
        keys = sorted(client.run(work.stat_all, keys))
        client.run("repeat", work.read_in_rhythm, 1000, keys, 0.2)
        sleep(3)
        client.run("stop")
        sleep(pause)
        new = _keys(f"new{turn}", 3)
        client.run(work.put_at_pace, new, 32 * MIB)
        old, keys = keys, keys + new
        require(len(client.run(work.stat_all, keys)) < len(keys), "the puts evict")
        require(client.run(work.stat_all, old), "some old objects are left")
    finish(pool, calm=0)

"""Scenarios of listing, expiry, clearing and quotas."""

from random import Random
from time import sleep

import contents
import workloads as work
from cluster import Cluster
from scenarios import QUIET, around, finish, hold, overlapping_faults, require, scenario

KEYS = [f"{kind}/{number}" for kind in ("small", "keep", "fill") for number in range(150)]


def _start(pool: Cluster) -> None:
    for host in "node0", "outside":
        pool.client(host)
    for _ in range(2):
        pool.everywhere("repeat", work.put_expiring, 5, KEYS)
        pool.everywhere("repeat", work.read_one_of, 80, KEYS, (0.02, 0.05, 1.0))
    pool.everywhere("repeat", work.fight, 3, KEYS)
    pool.everywhere("repeat", work.list_one_of, 1, ["", "fill/", "small/1"])
    sleep(5)


def _finish(pool: Cluster) -> None:
    """Nothing may expire while the replicas are counted."""
    sleep(QUIET)
    pool.everywhere("stop")
    pool.everywhere("repeat", work.read_one_of, 80, KEYS, (1.0,))
    finish(pool, calm=22)


@scenario("expiry_faults", cores=1, seconds=130, nodes=5, metas=2, etcds=1, custodians=True)
def expiry_faults(pool: Cluster, rng: Random) -> None:
    """Objects expire, and the namespace is cleared, while one server at a time is away."""
    _start(pool)
    faults = [(fault, pool.nodes) for fault in (pool.paused, pool.cut, pool.restarted)]
    faults += [(fault, pool.metas) for fault in (pool.killed, pool.paused)]
    for fault, names in rng.sample(faults, len(faults)):
        with fault(rng.choice(names)):
            sleep(around(rng, 3))
            require(pool.clients[-1].run("clear", 25.0) == "ok", "a clear gets past one fault")
        sleep(QUIET)
    _finish(pool)


@scenario("expiry_chaos", cores=1, seconds=130, custodians=True)
@scenario("expiry_chaos_disks", cores=1, seconds=130, custodians=True, memory="4MiB", disk="16MiB", full=True)
def expiry_chaos(pool: Cluster, rng: Random) -> None:
    _start(pool)
    pool.everywhere("repeat", work.clear, 0.04)
    overlapping_faults(pool, rng, 75)
    _finish(pool)


@scenario("expiry_after_waiting", cores=1, seconds=45, nodes=3, metas=2, etcds=1, custodians=True)
def expiry_after_waiting(pool: Cluster, rng: Random) -> None:
    """A put waits for the meta servers for longer than its ttl, which must count only from its commit."""
    client, reader = pool.client(), pool.client("node0")
    for keys in ["fill/waited"], [f"small/waited.{number}" for number in range(40)]:
        reader.run("repeat", work.read_one_of, 50, keys, (0.05, 1.0))
        with pool.killed(*pool.metas):
            client.send("put_many", keys, 30.0, None, 6.0)
            sleep(7)
        require(set(client.result()) == {"ok"}, "the puts outlast the outage")
        pool.writer.probe("whole_ttl", "objects just after their put", len(keys), len(client.run(work.read_all, keys)))
        sleep(9)
    finish(pool, calm=0)


@scenario("quota_faults", cores=1, seconds=60, nodes=3, metas=2, etcds=1, custodians=True)
def quota_faults(pool: Cluster, rng: Random) -> None:
    """The namespace's objects take nine tenths of its quota. No fault may cost it one."""
    client, keys = pool.client(), [f"fill/{number}" for number in range(48)]
    client.run(work.set_quota, round(pool.shape.replicas * sum(map(contents.least_size, keys)) / 0.9))
    for key in keys:
        client.run("put", key, 15.0)
        sleep(0.08)
    client.run("repeat", work.read_one_of, 20, keys[24:], (1.0,))
    with pool.restarted(rng.choice(pool.nodes)):
        client.run(work.remove_all, keys[24:])
        client.run(work.put_all, keys[24:])
    sleep(QUIET)
    hold(pool.killed(rng.choice(pool.metas)), 5)
    sleep(QUIET)
    hold(pool.paused(rng.choice(pool.nodes)), 16)
    finish(pool, calm=QUIET)

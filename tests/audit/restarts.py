"""Scenarios in which nodes keep their memory through a restart."""

import signal
from functools import partial
from random import Random
from time import sleep

import workloads as work
from cluster import Cluster
from scenarios import QUIET, FullPool, chaos, finish, hold, require, scenario, settle, start_mix

scenario("chaos_kept", cores=2, seconds=150, custodians=True)(chaos)
scenario("chaos_kept_full", cores=2, seconds=150, custodians=True, memory="24MiB", full=True, secure=True)(chaos)


def _roll(pool: Cluster, rng: Random, *flags: str) -> None:
    """The rolling restart of docs/upgrading.md, but in any order."""
    for name in rng.sample(pool.metas + pool.nodes, len(pool.metas + pool.nodes)):
        if name in pool.nodes:
            hold(pool.restarted(name, flags=flags, until="/readyz"), rng.choice([0, 1]))
        else:
            pool.restart_as_planned(name)


@scenario("rolling_kept", cores=2, seconds=70, nodes=4, metas=2, etcds=1, memory="256MiB", custodians=True)
def rolling_kept(pool: Cluster, rng: Random) -> None:
    """Rolling restarts under every kind of request, also with more and less memory. Some objects have one replica."""
    start_mix(pool)
    reader, singles = pool.client(), [f"small/single.{number}" for number in range(200)]
    reader.run(work.put_all, singles, 1, 100)
    for _ in range(4):
        reader.run("repeat", work.read_patiently, 30, singles)
    for memory in "256MiB", "1GiB", "768MiB", "768MiB":
        _roll(pool, rng, f"--memory={memory}")
    finish(pool)


@scenario("rolling_kept_full", cores=1, seconds=50, nodes=4, metas=2, etcds=1, memory="32MiB", full=True,
          custodians=True)  # fmt: skip
def rolling_kept_full(pool: Cluster, rng: Random) -> None:
    """A full pool without puts, where most objects have one replica. Nothing may be lost, or copied."""
    full = FullPool(pool, readers=2)
    with full.census():
        pool.everywhere("repeat", work.read_patiently, 50, full.readable, clients=full.readers)
        for node in pool.nodes:
            hold(pool.restarted(node, until="/readyz"), 1)
        pool.writer.probe("no_early_repairs", "repairs", 0, pool.metric(pool.metas, "meta_repairs_total"))
        for _ in range(3):
            _roll(pool, rng)
    finish(pool, calm=0)


@scenario("stale_kept", cores=1, seconds=170, nodes=4, metas=2, etcds=1, custodians=True)
def stale_kept(pool: Cluster, rng: Random) -> None:
    """Keys are removed and replaced while a custodian has their replicas, and meta servers restart meanwhile."""
    readers, writer = [pool.client(node) for node in pool.nodes[:2]], pool.client()

    def crash() -> None:
        hold(pool.killed(*pool.metas), 0)

    def stop() -> None:
        hold(pool.killed(*pool.metas, by=signal.SIGTERM), 0)

    def roll() -> None:
        for meta in pool.metas:
            pool.restart_as_planned(meta)

    nothing = partial(sleep, 0)
    for turn, (before, after) in enumerate([(nothing, crash), (crash, stop), (roll, roll), (stop, nothing)]):
        keys = [f"small/{turn}.{number}" for number in range(192)]
        writer.run(work.put_all, keys[::2], 1, 100)
        writer.run(work.put_all, keys[1::2], 2, 100)
        pool.everywhere(work.read_all, keys, clients=readers)
        pool.everywhere("repeat", work.read_one_of, 100, keys, clients=readers)
        with pool.restarted(rng.choice(pool.nodes[:2])):
            before()
            writer.run(work.remove_all, keys[:96], 25.0)
            writer.run(work.put_all, keys[:48], None, 48)
            after()
        sleep(QUIET + 4)
        pool.everywhere("stop")
        pool.everywhere(work.read_all, keys)
    finish(pool, calm=0)


@scenario("all_restart", cores=1, seconds=90, nodes=4, metas=2, etcds=1, custodians=True)
def all_restart(pool: Cluster, rng: Random) -> None:
    """Every node and meta server is stopped, in both orders, and once for over a lease. No operator is needed."""
    client, keys = pool.client("node0"), [f"small/{number}" for number in range(600)]
    client.run(work.put_all, keys, 1, 100)
    for _ in range(3):
        client.run("repeat", work.fight, 20, keys[:20])
    client.run("repeat", work.read_one_of, 100, keys)
    nodes, metas = partial(pool.restarted, *pool.nodes), partial(pool.killed, *pool.metas, by=signal.SIGTERM)
    for outer, inner, seconds in (nodes, metas, 0), (metas, nodes, 0), (nodes, metas, 13):
        with outer():
            hold(inner(), seconds)
            sleep(seconds)
        sleep(QUIET + 4)
        pool.writer.probe("served", "objects", 580, len(client.run(work.read_all, keys[20:], 8.0)))
    finish(pool, calm=0)


@scenario("late_restart", cores=1, seconds=130, nodes=4, metas=2, etcds=1, custodians=True)
def late_restart(pool: Cluster, rng: Random) -> None:
    """One node is away for longer than the pool waits for it, and another is forgotten. Both then return."""
    client, keys = pool.client(), [f"small/{number}" for number in range(400)]
    client.run(work.put_all, keys, None, 100)
    client.run("repeat", work.read_one_of, 50, keys, (1.0,))

    def short(away: str) -> int:
        return sum(len(set(holders) - {pool.listen(away)}) < 2 for holders in client.run(work.stat_all, keys).values())

    def replace(some: list[str]) -> None:
        client.run(work.remove_all, some)
        client.run(work.put_all, some[::2])

    with pool.restarted("node0"):
        replace(keys[:40])
        sleep(45)
        pool.writer.probe("no_early_repairs", "repairs", 0, pool.metric(pool.metas, "meta_repairs_total"))
        sleep(35)
        pool.writer.probe("rebuilt_in_time", "objects with one replica after 80 s", 0, short("node0"))
        replace(keys[40:80])
    settle(pool, client)
    with pool.fault("forget", ["node1"], ["D18"]):
        with pool.restarted("node1"):
            replace(keys[80:120])
            sleep(2)
            require(short("node1"), "it has replicas")
            done = pool.program("forget", "absent", "--yes", f"--pool={pool.address}", check=False)
            pool.writer.probe("forgets_absent", "the exit code", 0, done.returncode)
            replace(keys[120:160])
            sleep(15)
            pool.writer.probe("forgets_absent", "objects with one replica 15 s later", 0, short("node1"))
        sleep(QUIET)
    finish(pool, calm=0)

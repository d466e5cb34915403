"""Scenarios in which nodes have drives."""

import shutil
import signal
from random import Random
from time import sleep

import workloads as work
from cluster import Cluster, Remote, wait_until
from scenarios import QUIET, chaos, finish, hold, recover, require, scenario

SMALL = {"nodes": 3, "metas": 2, "etcds": 1, "memory": "32MiB", "full": True}


def _fill(pool: Cluster, client: Remote, name: str, count: int, replicas: int | None = None) -> list[str]:
    """Slowly, so that the drives keep up. Returns the keys that stayed."""
    keys = [f"fill/{name}.{number}" for number in range(count)]
    for key in keys:
        client.run("put", key, 15.0, replicas)
        sleep(0.005)
    sleep(1.5)
    require(all(pool.metric([node], "node_disk_demotions_total") for node in pool.nodes), "objects have left memory")
    return sorted(client.run(work.stat_all, keys))


def _swap_drives(pool: Cluster, nodes: list[str], count: int) -> None:
    for one, other in list(zip(*map(pool.drives, nodes)))[:count]:
        aside = one.rename(one.with_name("aside"))
        other.rename(one)
        aside.rename(other)


@scenario("chaos_disks", cores=2, seconds=150, memory="16MiB", disk="16MiB", full=True, custodians=True)
def chaos_disks(pool: Cluster, rng: Random) -> None:
    chaos(pool, rng)


@scenario("disks_idle", cores=1, seconds=110, disk="128MiB", custodians=True, **SMALL)
def disks_idle(pool: Cluster, rng: Random) -> None:
    """The pool holds over twice its memory. No fault may cost an object, or bring one back."""
    client, reader = pool.client(), pool.client("node0")
    keys = _fill(pool, client, "idle", 1000)
    pool.writer.probe("disks_keep", f"over nine tenths of the objects stay ({len(keys)})", True, len(keys) > 900)
    rng.shuffle(keys)
    reader.run("repeat", work.read_one_of, 50, keys, (0.002, 0.25, 1.0))
    reader.run("repeat", work.read_one_of, 30, keys[:90], (0.25,))
    with pool.paused("node0"):
        client.run(work.remove_all, keys[:30], 20.0)
        hold(pool.killed(*pool.metas), 0)
    sleep(QUIET + 4)
    with pool.cut("node1"):
        client.run(work.remove_all, keys[30:60], 20.0)
    sleep(QUIET)
    pool.writer.probe("disks_keep", "objects after faults", len(keys) - 60, len(client.run(work.read_all, keys, 8.0)))
    with pool.restarted("node2"):
        client.run(work.remove_all, keys[60:90], 20.0)
    finish(pool, calm=15)


@scenario("disks_crash", cores=1, seconds=100, disk="128MiB", **SMALL)
def disks_crash(pool: Cluster, rng: Random) -> None:
    """One node, two that swap drives, and then all servers are killed. The drives must bring back all that they had."""
    client = pool.client()
    keys = _fill(pool, client, "single", 1000, 1)
    client.run("repeat", work.read_one_of, 50, keys, (0.25, 1.0))

    for names in [rng.choice(pool.nodes)], rng.sample(pool.nodes, 2), pool.nodes + pool.metas:
        require(wait_until(lambda: not pool.metric(pool.nodes, "node_disk_unlabelled"), 10), "the drives are labelled")
        nodes = [name for name in names if name in pool.nodes]
        saved, addresses = pool.metric(nodes, "node_disk_replicas"), set(map(pool.listen, nodes))
        theirs = {key for key, holders in client.run(work.stat_all, keys).items() if addresses & set(holders)}
        with pool.killed(*names):
            if len(names) == 2:
                _swap_drives(pool, names, 2)
            sleep(rng.choice([0, 4, 15]))
        sleep(QUIET + 4)
        short = max(0, saved - len(theirs.intersection(client.run(work.read_all, keys, 8.0))))
        pool.writer.probe("disks_return", f"saved objects lost by a crash of {names}", 0, short)
    finish(pool, calm=QUIET)


@scenario("disks_moved_kept", cores=1, seconds=70, disk="128MiB", custodians=True, **SMALL)
def disks_moved_kept(pool: Cluster, rng: Random) -> None:
    """Two nodes keep their memory, and swap one drive or both while keys are removed. That may cost no object."""
    client = pool.client()
    keys = _fill(pool, client, "single", 1000, 1)
    client.run("repeat", work.read_one_of, 50, keys, (0.25,))
    order = rng.sample(pool.nodes, 3)
    for count in 1, 2:
        require(wait_until(lambda: not pool.metric(pool.nodes, "node_disk_unlabelled"), 10), "the drives are labelled")
        nodes, removed = order[count - 1 : count + 1], rng.sample(keys, 100)
        with pool.fault("move_drives", nodes, ["D15", "D20"]):
            for node in nodes:
                pool.end(node, signal.SIGTERM)
            _swap_drives(pool, nodes, count)
            client.run(work.remove_all, removed, 20.0)
            for node in nodes:
                pool.start(node, same_life=True)
            sleep(3)
        sleep(QUIET + 4)
        found = len(client.run(work.read_all, keys, 8.0))
        keys = sorted(set(keys) - set(removed))
        pool.writer.probe("disks_return", f"objects after {count} drives are swapped", len(keys), found)
    client.run("clear", 30.0)  # No replica log says what left with a drive, so the holders cannot be checked.
    finish(pool, calm=0)


@scenario("disks_copied", cores=1, seconds=110, disk="48MiB", **{**SMALL, "memory": "16MiB"})
def disks_copied(pool: Cluster, rng: Random) -> None:
    """Nodes start from old copies of their own and others' drives, made under load, while the keys are replaced."""
    writer, reader = pool.client(), pool.client("node0")
    keys = _fill(pool, writer, "pair", 250, 2)
    for _ in range(4):
        writer.run("repeat", work.replace_one_of, 3, keys)
    pool.everywhere("repeat", work.read_one_of, 80, keys, (0.02, 0.25))
    reader.run("repeat", work.list_one_of, 0.5, [""])
    for age in rng.sample([0, 2, 5, 9, 20], 5):
        source, target = rng.choices(pool.nodes, k=2)
        copies = [shutil.copytree(drive, f"{drive}.old") for drive in pool.drives(source)[: rng.choice([1, 2, 2])]]
        sleep(age)
        with pool.killed(target, *rng.sample(pool.metas, rng.randrange(3))):
            for copy, drive in zip(copies, pool.drives(target)):
                shutil.rmtree(drive)
                shutil.move(copy, drive)
        sleep(QUIET + 2)
    finish(pool, calm=QUIET)


@scenario("disks_turn_over", cores=1, seconds=60, disk="16MiB", **SMALL)
def disks_turn_over(pool: Cluster, rng: Random) -> None:
    """The drives are overwritten many times under readers, one slow and one often paused, while keys are replaced."""
    writer, local, slow = pool.client("node0"), pool.client("node1"), pool.client()
    keys = [f"{kind}/{number}" for kind in ("wide", "fill", "keep") for number in range(110)]
    pool.network.cap("outside", 40)
    with pool.fault("overload", pool.hosts, ["D16"]):
        for _ in range(2):
            writer.run("repeat", work.replace_one_of, 40, keys)
            pool.everywhere("repeat", work.read_one_of, 50, keys, (0.002, 0.25, 15.0), clients=[local, slow])
        for _ in range(6):
            sleep(3)
            hold(pool.paused(rng.choice([local, slow]).name), rng.uniform(1, 5))
        pool.everywhere("stop")
    pool.network.uncap("outside")
    for metric in "reads", "evictions", "promotions":
        require(pool.metric(pool.nodes, f"node_disk_{metric}_total"), f"the drives had {metric}")
    finish(pool, calm=0)


@scenario("bad_drives", cores=1, seconds=70, disk="64MiB", **SMALL)
def bad_drives(pool: Cluster, rng: Random) -> None:
    """One drive after another is damaged under its node. That may cost only objects with no other replica."""
    client, reader = pool.client(), pool.client("node0")
    keys = _fill(pool, client, "pair", 400, 2) + _fill(pool, client, "plain", 400)
    reader.run("repeat", work.read_one_of, 50, keys, (0.25, 1.0))
    for node, how in zip(pool.nodes, rng.sample(["bits", "misplaced", "truncated"], 3)):
        pool.damage_drive(node, how, rng)
        sleep(2)
        readable = client.run(work.read_all, keys, 8.0)
    require(len(readable) < len(keys), "some objects were damaged")
    sleep(2)
    client.run(work.put_all, sorted(set(keys) - set(readable)), None, 1)
    finish(pool, calm=QUIET)


@scenario("disks_drain", cores=1, seconds=70, disk="256MiB", **SMALL)
def disks_drain(pool: Cluster, rng: Random) -> None:
    """The steps for rebooting a host. Then a node dies. The drives have room for all, though memory has not."""
    client = pool.client()
    keys = _fill(pool, client, "pair", 500, 2)
    client.run("repeat", work.read_one_of, 20, keys, (1.0,))
    pool.add_node()
    pool.restart_as_planned("node0", 20)
    with pool.killed("node1"):
        sleep(25)
        short = sum(len(set(holders) - {pool.listen("node1")}) < 2 for holders in client.run(work.stat_all, keys).values())
        pool.writer.probe("rebuilt_in_time", "objects with one replica 25 s after a death", 0, short)
    finish(pool, calm=0)


@scenario("disks_ledger_forgets", cores=1, seconds=100, disk="64MiB", **{**SMALL, "nodes": 4, "etcds": 0})
def disks_ledger_forgets(pool: Cluster, rng: Random) -> None:
    """While a node with drives is dead, the ledger loses some removes; and then the pool is replaced."""
    client = pool.client()
    keys = _fill(pool, client, "pair", 500, 2)
    client.run("repeat", work.read_one_of, 50, keys, (0.25, 1.0))
    with pool.killed(absent := rng.choice(pool.nodes)):
        earlier = pool.copy_ledger()
        require(set(client.run(work.remove_all, keys[::2], 20.0)) == {"ok"}, "the removes are acknowledged")
        with pool.fault("wipe", pool.metas, ["F12", "D20"]), pool.killed(*rng.sample(pool.metas, rng.randrange(3))):
            pool.roll_ledger_back(earlier)
    with pool.fault("wipe", pool.metas, ["F12", "D20"]):
        recover(pool, drop=[absent])
        sleep(QUIET)
    sleep(20)
    pool.writer.probe("survives_wipe", "the objects left", keys[1::2], client.run(work.read_all, keys, 8.0))
    with pool.fault("new_pool", pool.hosts, ["D3", "D20"]):
        with pool.killed(*pool.nodes, *pool.metas):
            pool.init("--replace")
        pool.await_ready(pool.nodes + pool.metas)
    sleep(14)
    pool.writer.probe("new_pool", "the earlier pool's objects", [], pool.client().run(work.read_all, keys, 8.0))
    finish(pool, calm=0)


@scenario("disks_budget", cores=1, seconds=30, disk="16MiB", **{**SMALL, "memory": "8MiB"})
def disks_budget(pool: Cluster, rng: Random) -> None:
    """Puts ask for several days' worth of writes, before and after the nodes restart."""
    client, day, written = pool.client(), 2 * len(pool.nodes) << 24, 0.0
    for turn in "before", "after":
        with pool.fault("kill", pool.nodes, ["D16"]):
            for node in pool.nodes:
                pool.end(node, signal.SIGTERM)
                pool.start(node, "--disk-writes-per-day=1")
            pool.await_ready(pool.nodes)
        client.run("repeat", work.put_fresh, 50, "wide")
        sleep(8)
        client.run("stop")
        written += pool.metric(pool.nodes, "node_disk_written_bytes_total")
        require(written > day / 2, "the budget is in use")
        pool.writer.probe("disk_budget", f"bytes over a day's, {turn} a restart", 0, max(0, written - day))
    finish(pool, calm=0)

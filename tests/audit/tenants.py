"""Scenarios with several namespaces. What the others do must cost `default` nothing."""

import time
from random import Random
from time import sleep

import contents
import probes
import record
import workloads as work
from cluster import Cluster, Remote
from scenarios import QUIET, around, finish, hold, overlapping_faults, require, scenario


def _finish(pool: Cluster, *tenants: Remote) -> None:
    """The last reads are made in `default`, so the other namespaces must be empty by then."""
    pool.everywhere("stop", clients=tenants)
    for outcome in pool.everywhere("clear", 30.0, clients=tenants):
        pool.writer.probe("recovers", "the last clear", "ok", outcome)
    finish(pool, calm=2)


@scenario("clear_beside_others", cores=1, seconds=110, custodians=True)
@scenario("clear_beside_others_disks", cores=1, seconds=110, custodians=True, memory="4MiB", disk="32MiB", full=True)
def clear_beside_others(pool: Cluster, rng: Random) -> None:
    """Two namespaces are cleared under overlapping faults. One's name is a prefix of the third's, and one extends it."""
    for namespace, host in ("default", "node0"), ("defaul", "outside"), ("default2", "node1"):
        keys = [f"{kind}/{namespace}.{number}" for kind in ("small", "fill") for number in range(80)]
        client = pool.client(host, namespace=namespace)
        client.run(work.put_all, keys, None, 1)
        client.run("repeat", work.fight, 8, keys[::8] if namespace == "default" else keys)
        client.run("repeat", work.read_one_of, 60, keys, (0.05, 1.0))
        client.run("repeat", work.list_one_of, 1, ["", "fill/"])
    tenants = pool.clients[1:]
    pool.everywhere("repeat", work.clear, 0.15, clients=tenants)
    overlapping_faults(pool, rng, 60)
    sleep(QUIET + 8)
    _finish(pool, *tenants)


@scenario("quota_flood", cores=1, seconds=70, nodes=4, metas=2, etcds=1, custodians=True, full=True)
def quota_flood(pool: Cluster, rng: Random) -> None:
    """A namespace puts many times its quota, under one fault at a time, beside older objects that nobody reads."""
    client, flooder = pool.client(), pool.client(namespace="batch")
    keys, quota = [f"fill/idle.{number}" for number in range(100)], 32 * contents.MIB
    client.run(work.put_all, keys)
    client.run(work.set_quota, 2 * quota, "batch")
    flooder.run("repeat", work.put_fresh, 60, "fill")
    faults = [(fault, [rng.choice(pool.nodes)]) for fault in (pool.paused, pool.restarted, pool.killed)]
    faults += [(pool.paused, [rng.choice(pool.metas)]), (pool.killed, pool.metas)]
    for fault, names in rng.sample(faults, len(faults)):
        hold(fault(*names), around(rng, 4))
        sleep(QUIET + 2)
    pool.writer.probe("quota", "the quota after the faults", 2 * quota, client.run(work.quota, "batch"))
    client.run(work.set_quota, quota, "batch")
    sleep(3)
    flooder.run("stop")
    sleep(1)
    flood = sorted(set(record.keys_put(pool.folder)) - set(keys), key=lambda key: int(key.rpartition(".")[2]))
    left = flooder.run(work.stat_all, flood)
    held = sum(contents.least_size(key) * len(holders) for key, holders in left.items())
    require(sum(map(contents.least_size, flood)) > 2 * quota, "the flood outgrew its quota")
    pool.writer.probe("quota", "bytes over it, a second after the last put", 0, max(0, held - quota))
    pool.writer.probe("quota", "its ten newest objects that went", [], [key for key in flood[-10:] if key not in left])
    lines = [line for line in record.load(pool.folder)["replica"] if line["key"].startswith("default/")]
    pool.writer.probe("quota", "others' evictions", 0, sum(line["event"] in ("evicted", "shed") for line in lines))
    _finish(pool, flooder)


@scenario("fair_shares", cores=1, seconds=90, nodes=3, metas=2, etcds=1, custodians=True, memory="32MiB", full=True)
def fair_shares(pool: Cluster, rng: Random) -> None:
    """A flood turns the pool over many times between two reads of a smaller namespace, with a fault each time."""
    client, flooder = pool.client(), pool.client("node0", namespace="batch")
    keys, used = [f"fill/modest.{number}" for number in range(30)], time.monotonic()
    client.run(work.put_all, keys)
    flooder.run("repeat", work.put_fresh, 60, "wide")
    faults = [(pool.restarted, pool.nodes), (pool.paused, pool.nodes), (pool.cut, pool.nodes), (pool.killed, pool.metas)]
    for fault, names in rng.sample(faults, len(faults)):
        sleep(QUIET)
        hold(fault(rng.choice(names)), around(rng, 3))
        sleep(11)
        before, used = used, time.monotonic()
        readable = client.run(work.read_all, keys, 8.0)
        require(time.monotonic() - before < 30, "each object is used within 30 s")
        pool.writer.probe("fair_share", f"objects, with a server {fault.__name__}", len(keys), len(readable))
    require(pool.metric(pool.nodes, "node_namespace_evictions_total"), "the flood filled the pool")
    _finish(pool, flooder)


@scenario("managing_rights", cores=1, seconds=10, nodes=3, metas=2, etcds=0, secure=True, shared_memory=False)
def managing_rights(pool: Cluster, rng: Random) -> None:
    client = pool.client()
    client.run(work.put_all, [f"small/{number}" for number in range(20)])
    sleep(2)  # Nodes report their namespaces once a second.
    require(client.run(work.status)["namespaces"], "there is a namespace to hide")
    tokens = {right: pool.token(right, "ours", right) for right in ("watch", "read", "write", "admin")}
    client.run(probes.managing_rights, tokens)
    finish(pool, calm=0)

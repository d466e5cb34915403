"""Scenarios of clearing prefixes, pins and resizing."""

from random import Random
from time import sleep

import workloads as work
from cluster import Cluster
from scenarios import QUIET, finish, hold, overlapping_faults, scenario

MIB = 1 << 20
FLOOD = 400


@scenario("clear_prefixes", cores=1, seconds=100, custodians=True)
@scenario("clear_prefixes_disks", cores=1, seconds=100, custodians=True, memory="4MiB", disk="32MiB", full=True)
def clear_prefixes(pool: Cluster, rng: Random) -> None:
    """Some keys are erased under overlapping faults, and their neighbours must stay."""
    keys = [f"{kind}/{number}" for kind in ("small", "fill") for number in range(120)]
    pool.client("node0").run(work.put_all, keys, None, 1)
    pool.client()
    pool.everywhere("repeat", work.fight, 5, [key for key in keys if key.startswith(("small/1", "fill/2"))])
    pool.everywhere("repeat", work.read_one_of, 60, keys, (0.05, 1.0))
    pool.everywhere("repeat", work.clear_one_of, 0.2, ["small/1", "small/10", "fill/2"])
    overlapping_faults(pool, rng, 55)
    sleep(QUIET + 8)
    finish(pool, calm=2)


@scenario("pins_in_floods", cores=1, seconds=90, nodes=4, metas=2, etcds=1, custodians=True, memory="8MiB", full=True)
def pins_in_floods(pool: Cluster, rng: Random) -> None:
    """After each fault the pool turns over, and nothing reads the pinned objects meanwhile."""
    client, keys = pool.client(), [f"fill/pinned.{number}" for number in range(6)]
    client.run(work.put_all, keys)
    pool.writer.probe("pinned", "pins taken", len(keys), client.run(work.pin_all, keys, 600.0))
    faults = [(pool.killed, pool.metas[0]), (pool.restarted, pool.nodes[0]), (pool.killed, rng.choice(pool.nodes))]
    for turn, (fault, name) in enumerate(faults):
        hold(fault(name), 3)
        sleep(QUIET)
        client.run(work.put_all, [f"fill/{turn}.{number}" for number in range(FLOOD)])
        pool.writer.probe("pinned", f"after the fault of {name}", len(keys), len(client.run(work.read_all, keys)))
    finish(pool, calm=2)


@scenario("resizes", cores=1, seconds=70, nodes=4, metas=2, etcds=1, memory="64MiB")
def resizes(pool: Cluster, rng: Random) -> None:
    """The pool has room, so no eviction is excused. Each node shrinks and grows again, one through a takeover."""
    admin, reader, keys = pool.client(), pool.client("node0"), [f"fill/{number}" for number in range(200)]
    admin.run(work.put_all, keys[::2])
    admin.run(work.put_all, keys[1::2], 1)
    reader.run("repeat", work.read_one_of, 80, keys, (1.0,))
    for node in rng.sample(pool.nodes, len(pool.nodes)):
        admin.send(work.resize, pool.listen(node), 2 * MIB)
        if node == pool.nodes[0]:
            hold(pool.killed(rng.choice(pool.metas)), 4)
        report = admin.result()
        pool.writer.probe("resized", node, [2 * MIB, 0, True], [report["memory"], report["evicted"], report["moved"] > 0])
        admin.run(work.resize, pool.listen(node), 64 * MIB)
        sleep(3)
    finish(pool, calm=QUIET)

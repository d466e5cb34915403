"""Scenarios of small puts, which travel in batches."""

from random import Random
from time import sleep

import workloads as work
from cluster import Cluster
from scenarios import QUIET, around, finish, hold, overlapping_faults, scenario

CONTESTED = [f"small/contested.{number}" for number in range(300)]


def _start(pool: Cluster) -> None:
    for host in "node0", "outside":
        pool.client(host)
    pool.everywhere("repeat", work.put_batch, 1)
    pool.everywhere("repeat", work.put_together, 2)
    pool.everywhere("repeat", work.fight_in_batches, 3, CONTESTED)
    pool.everywhere("repeat", work.read_one_of, 50, CONTESTED)
    sleep(3)


@scenario("batch_faults", cores=1, seconds=110, nodes=5, metas=2, etcds=1, custodians=True)
def batch_faults(pool: Cluster, rng: Random) -> None:
    """One fault at a time, so patient puts must also succeed."""
    _start(pool)
    faults = [(fault, pool.nodes) for fault in (pool.killed, pool.paused, pool.cut, pool.lossy, pool.restarted)]
    faults += [(fault, pool.metas) for fault in (pool.killed, pool.paused, pool.cut)]
    for fault, names in rng.sample(faults, len(faults)):
        hold(fault(rng.choice(names)), around(rng, rng.choice([0.5, 3, 6])))
        sleep(QUIET)
    finish(pool, clear=False)


@scenario("batch_chaos", cores=1, seconds=120, custodians=True, shared_memory=False)
@scenario("batch_chaos_full", cores=1, seconds=120, custodians=True, memory="8MiB", full=True)
def batch_chaos(pool: Cluster, rng: Random) -> None:
    _start(pool)
    overlapping_faults(pool, rng, 70)
    finish(pool, calm=16)

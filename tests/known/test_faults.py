"""Faults that cost more than they should."""

import time

import rangewell
from cluster.damaged_records import damage_record, flipped
from cluster.workload import fill
from known.harm import known_issue, promise
from local_pool import TRANSIENT, eventually

LEASE_AND_MORE = 16  # A node counts as down after 3 s, and a lease is 10.


def is_readable(pool: rangewell.Pool, key: str) -> bool:
    """Waits for any answer that is not an error."""
    try:
        return bool(eventually(lambda: pool.read(key), despite=TRANSIENT))
    except rangewell.Miss:
        return False


@known_issue()
def test_damage_to_the_shard_in_a_records_key_does_not_cost_its_object(start_pool):
    cluster = start_pool(metas=1)
    fill(cluster, count=1)
    damage_record(cluster, "k0", lambda key, value: (flipped(key, len(b"rangewell/records/"), 1), value))
    with cluster.connect() as pool:
        promise(is_readable(pool, "k0"), "it is a miss, though both its holders are up")


@known_issue()
def test_an_object_becomes_a_miss_when_every_node_is_dead(start_pool):
    cluster = start_pool(nodes=1, replicas=1)
    fill(cluster, count=1)
    with cluster.connect() as pool:
        cluster.kill("node:0")
        until, missed = time.monotonic() + LEASE_AND_MORE, False
        while not missed and time.monotonic() < until:
            try:
                pool.read("k0", timeout=1)
            except rangewell.Miss:
                missed = True
            except TRANSIENT:
                time.sleep(0.1)
            else:
                raise AssertionError("it was read from a dead node")
    promise(missed, "it is still unavailable")

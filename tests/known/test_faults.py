"""Faults that cost more than they should."""

import time

import rangewell
from cluster.damaged_records import damage_record, flipped
from cluster.proxy import put_behind_proxy
from cluster.secured import make_token
from cluster.workload import fill
from known.harm import known_issue, promise
from local_pool import PATIENCE, TRANSIENT, eventually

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


@known_issue(certain=False)  # A stall of the machine can move the shards too.
def test_a_meta_server_that_only_clients_cannot_reach_gives_its_shards_up(start_pool):
    cluster, cut = start_pool(secure=True), []

    def keep_clients_out(data: bytes) -> bytes:
        if b"the-client" in data:  # Its token's name, in its greeting.
            cut.append(True)
            raise OSError
        return data

    with put_behind_proxy(cluster, "meta:0") as proxy:
        with cluster.connect() as pool:
            eventually(lambda: all(meta["shards"] for meta in pool.status()["metas"]), despite=TRANSIENT)
        proxy.up, token = keep_clients_out, make_token(cluster, "write", "default", name="the-client")
        with rangewell.connect(cluster.address, token=token, timeout=PATIENCE) as pool:
            outcomes = pool.put_many({f"k{i}": b"data" for i in range(64)}, timeout=LEASE_AND_MORE)
    failed = [outcome for outcome in outcomes if outcome is not True]
    assert cut and len(failed) < len(outcomes)
    promise(not failed, f"{len(failed)} of 64 puts failed")

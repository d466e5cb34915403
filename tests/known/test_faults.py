"""Faults that cost more than they should."""

import time

import rangewell
from cluster.workload import fill
from known.harm import known_issue, promise
from local_pool import TRANSIENT

LEASE_AND_MORE = 16  # A node counts as down after 3 s, and a lease is 10.


@known_issue()
def test_an_object_becomes_a_miss_when_every_node_is_silent(start_pool):
    cluster = start_pool(nodes=1, replicas=1)
    fill(cluster, count=1)
    with cluster.connect() as pool:
        cluster.pause("node:0")
        until, missed = time.monotonic() + LEASE_AND_MORE, False
        while not missed and time.monotonic() < until:
            try:
                pool.read("k0", timeout=1)
            except rangewell.Miss:
                missed = True
            except TRANSIENT:
                time.sleep(0.1)
            else:
                raise AssertionError("it was read from a paused node")
    cluster.resume("node:0")
    promise(missed, "it is still unavailable")

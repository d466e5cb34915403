"""A new node lists two pools, and at first hears only the smaller."""

import time

from cluster.ledger.test_empty_ledger import META, NODE, ONE_OF_EACH, StartPool, set_flag
from known.harm import known_issue, promise
from local_pool import PATIENCE, TRANSIENT, LocalPool, eventually

LEASE_AND_MORE = 16


def is_joined(cluster: LocalPool, address: str, within: float) -> bool:
    until = time.monotonic() + within
    with cluster.connect() as pool:
        while time.monotonic() < until:
            nodes = eventually(pool.status, despite=TRANSIENT)["nodes"]
            if any(node["up"] and node["address"] == address for node in nodes):
                return True
            time.sleep(0.1)
    return False


@known_issue()
def test_a_new_node_ends_up_in_the_larger_pool_though_it_hears_that_late(start_pool: StartPool) -> None:
    ours, theirs = start_pool(metas=1), start_pool(**ONE_OF_EACH)
    ours.pause(META)
    set_flag(ours, NODE, "--pool", f"{ours.address},{theirs.address}")
    ours.add_node("node:3")
    address = ours.processes["node:3"]["listen"]
    strayed = is_joined(theirs, address, PATIENCE)
    ours.resume(META)
    promise(not strayed or is_joined(ours, address, LEASE_AND_MORE), "it stays in the other pool")

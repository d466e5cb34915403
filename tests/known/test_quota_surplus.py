"""Copies that are too many count against a quota."""

import time

from cluster.access.test_quotas import held, present, put
from known.harm import known_issue, promise
from local_pool import PATIENCE, TRANSIENT, eventually


@known_issue(certain=False)
def test_a_node_that_returns_costs_a_namespace_at_its_quota_no_object(start_pool) -> None:
    cluster = start_pool(metas=1)
    with cluster.connect("a") as pool:
        pool.set_quota("a", quota := 10 << 20, timeout=PATIENCE)
        keys = []
        for i in range(48):
            keys += put(pool, f"{i}-", 1, 100_000)
            time.sleep(0.05)
        cluster.pause("node:1")
        away = cluster.processes["node:1"]["listen"]
        eventually(
            lambda: all(len(set(info.holders) - {away}) == 2 for info in pool.stat_many(keys, PATIENCE)),
            despite=TRANSIENT,
        )
        cluster.resume("node:1")
        eventually(lambda: held(cluster, "a") <= quota)
        promise(present(pool, keys) == keys, "objects were evicted while others kept three replicas")

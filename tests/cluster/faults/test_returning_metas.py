"""A client finds meta servers again that have left the pool and come back."""

import rangewell
from local_pool import PATIENCE, TRANSIENT, eventually


def test_a_client_finds_a_server_that_it_saw_leave(start_pool) -> None:
    cluster = start_pool(metas=3)
    with rangewell.connect(cluster.processes["meta:0"]["listen"], timeout=PATIENCE) as pool:

        def await_members(count: int) -> None:
            eventually(lambda: sum(meta["up"] for meta in pool.status()["metas"]) == count, despite=TRANSIENT)

        await_members(3)
        cluster.terminate("meta:0", "meta:1")
        await_members(1)
        cluster.kill("meta:2")
        cluster.restart("meta:1")
        eventually(lambda: [pool.put("k", b"x", timeout=1)], despite=TRANSIENT)

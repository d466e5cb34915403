"""Where the field `serving` says something else than that calls work."""

from collections.abc import Callable

from cluster.program.test_serving import status_with
from known.harm import known_issue, promise
from local_pool import PATIENCE, LocalPool


@known_issue(certain=False)  # The other server may read each new map before it is asked.
def test_a_pool_is_serving_while_its_quotas_change(start_pool: Callable[..., LocalPool]) -> None:
    with start_pool().connect() as pool:
        for mebibytes in range(1, 101):
            pool.set_quota("ours", mebibytes << 20, timeout=PATIENCE)
            status = pool.status(PATIENCE)
            all_is_well = (
                sum(meta["shards"] for meta in status["metas"]) == status["shards"]
                and all(server["up"] for server in status["metas"] + status["nodes"])
                and not status["awaited"]
            )
            promise(status["serving"] or not all_is_well, f"not after change {mebibytes}: {status}")


@known_issue()
def test_a_pool_that_can_take_no_default_put_is_not_serving(start_pool: Callable[..., LocalPool]) -> None:
    cluster = start_pool(nodes=2, metas=1, replicas=2)
    cluster.kill("node:0")
    status = status_with(cluster, nodes_up=1)
    promise(not status["serving"], str(status))

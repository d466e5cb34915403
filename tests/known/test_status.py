"""`serving` also needs every meta server to have the very map that the client has."""

from collections.abc import Callable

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

"""What a visitor to the `--http` port of a pool without a secret learns."""

import json
from collections.abc import Callable

from local_pool import PATIENCE, LocalPool, eventually


def test_the_status_page_shows_nothing_of_any_one_object(start_pool: Callable[..., LocalPool]) -> None:
    cluster = start_pool(secure=False, metas=1)
    rates: set[int] = set()
    with cluster.connect() as pool:
        pool.put("hot", bytes(12345), timeout=PATIENCE)

        def read_for_some_heartbeats() -> bool:
            for _ in range(1 + len(rates)):
                pool.read("hot", timeout=PATIENCE)
            report = json.loads(cluster.get("meta:0", "/status.json")[1])
            assert not report["hot"]
            rates.add(sum(node["read_rate"] for node in report["nodes"]))
            return len(rates) > 10

        eventually(read_for_some_heartbeats)

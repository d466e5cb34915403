"""The status page tells a visitor nothing about objects that the visitor may not read."""

import hashlib
import json

from cluster.secured import make_token
from local_pool import PATIENCE, eventually


def test_hot_objects(start_pool):
    """A pool without a secret shows none: see operations/test_visitors.py."""
    cluster = start_pool(secure=True, metas=1)

    def report(token: str) -> str:
        return cluster.get("meta:0", "/status.json", Authorization=f"Bearer {token}")[1]

    rightful = make_token(cluster, "read", "victim")
    others = ["", make_token(cluster, "admin", "evil")]
    with cluster.connect("victim") as victim:
        victim.put("hot", bytes(12345), timeout=PATIENCE)

        def while_hot() -> list[str] | None:
            victim.read("hot", timeout=PATIENCE)
            before, *seen, after = map(report, [rightful, *others, rightful])
            return seen if json.loads(before)["hot"] and json.loads(after)["hot"] else None

        for seen in eventually(while_hot):
            assert hashlib.sha256(b"victim").hexdigest()[:8] not in seen and "victim" not in seen
            assert json.loads(seen)["hot"] == []

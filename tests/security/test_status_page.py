"""The status page tells a visitor nothing about objects that the visitor may not read."""

import hashlib
import json

import pytest

from cluster.secured import make_token
from local_pool import PATIENCE, eventually


@pytest.mark.parametrize("secure", [True, False])
def test_hot_objects(start_pool, secure):
    cluster = start_pool(secure=secure, metas=1)

    def report(token: str) -> str:
        return cluster.get("meta:0", "/status.json", Authorization=f"Bearer {token}")[1]

    rightful = make_token(cluster, "read", "victim") if secure else ""
    others = ["", make_token(cluster, "admin", "evil")] if secure else [""]
    with cluster.connect("victim") as victim:
        victim.put("hot", bytes(12345), timeout=PATIENCE)

        def while_hot() -> list[str] | None:
            victim.read("hot", timeout=PATIENCE)
            before, *seen, after = map(report, [rightful, *others, rightful])
            return seen if json.loads(before)["hot"] and json.loads(after)["hot"] else None

        for seen in eventually(while_hot):
            if not secure:  # The visitor is the pool's own user, who may list its namespaces.
                seen = json.dumps(json.loads(seen) | {"namespaces": []})
            assert hashlib.sha256(b"victim").hexdigest()[:8] not in seen and "victim" not in seen
            assert not secure or json.loads(seen)["hot"] == []

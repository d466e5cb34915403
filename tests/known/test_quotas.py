"""A quota is not kept to."""

import contextlib

from known.harm import known_issue, promise
from local_pool import TRANSIENT

SIZE = 128 << 10


@known_issue(certain=False)  # The key's owner may read the quota in time.
def test_an_object_over_a_quota_that_has_just_been_set_is_refused(start_pool) -> None:
    cluster = start_pool(nodes=1, replicas=1, metas=3)
    for name in (f"tenant{i}" for i in range(60)):
        with cluster.connect(name) as pool, contextlib.suppress(ValueError, *TRANSIENT):
            pool.set_quota(name, SIZE)
            promise(not pool.put("large", bytes(2 * SIZE)), "twice the quota was stored")

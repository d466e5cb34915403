"""One tenant's puts cost another its objects."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

from known.harm import known_issue, promise
from local_pool import PATIENCE, TRANSIENT

MIB = 1 << 20


@known_issue(certain=False)  # The puts must overlap.
def test_a_flood_of_concurrent_puts_evicts_nothing_that_a_small_tenant_uses(start_pool) -> None:
    cluster, large = start_pool(nodes=1, replicas=1, metas=1), bytes(10 * MIB)
    keys = [f"k{i}" for i in range(8)]

    def flood(writer: int) -> None:
        with cluster.connect("flood") as pool:
            for i in range(10):
                with contextlib.suppress(*TRANSIENT):
                    pool.put(f"{writer}-{i}", large, timeout=2)

    with cluster.connect("small") as pool, ThreadPoolExecutor(12) as writers:
        for key in keys:
            assert pool.put(key, bytes(MIB), timeout=PATIENCE)
            pool.read(key, timeout=PATIENCE)
        list(writers.map(flood, range(12)))
        lost = pool.stat_many(keys, timeout=PATIENCE).count(None)
    promise(not lost, f"{lost} of its {len(keys)} objects were evicted")

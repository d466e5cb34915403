"""One tenant's puts cost a smaller one nothing that it uses."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor, wait

from local_pool import PATIENCE, TRANSIENT

MIB = 1 << 20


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
        floods = [writers.submit(flood, writer) for writer in range(12)]
        wait(floods, timeout=25)  # A use protects an object for 30 s.
        while not all(each.done() for each in floods):
            pool.touch(keys)
            time.sleep(0.5)
        for each in floods:
            each.result()
        lost = pool.stat_many(keys, timeout=PATIENCE).count(None)
    assert lost == 0

"""A flood of puts into a full pool beside a smaller tenant that reads, without a quota and with one."""

import itertools
import time

import numpy as np
from harness import cpu_seconds, pids, report, running_pool

from local_pool import LocalPool, contents

MEMORY, NODES, SECONDS = 32 << 20, 4, 4
QUOTA = MEMORY * NODES // 4


def held(cluster: LocalPool) -> float:
    series = 'rangewell_node_namespace_memory_bytes{namespace="flood"}'
    pages = [cluster.get(name, "/metrics")[1] for name in cluster.names("node")]
    return sum(float(page.split(series)[1].split()[0]) for page in pages if series in page)


def measure(cluster: LocalPool, size: int, quota: int | None) -> None:
    random = np.random.default_rng()
    data = random.integers(0, 256, 2 * size, np.uint8)
    used = {f"k{i}": contents(100_000, i) for i in range(50)}
    with cluster.connect("flood") as flood, cluster.connect("small") as small:
        small.put_many(used)
        began = time.monotonic()
        flood.set_quota("flood", quota)
        set_ms = 1000 * (time.monotonic() - began)
        servers = pids(cluster, "node") + pids(cluster, "meta")
        count, most, cpu = 0, 0.0, 0.0
        while time.monotonic() < began + SECONDS:
            until, cpu = time.monotonic() + 0.2, cpu - cpu_seconds(servers)
            while time.monotonic() < until:
                sizes = random.integers(size // 2, size * 3 // 2, max(2, min(256, (4 << 20) // size)))
                outcomes = flood.put_many({str(count + i): data[:each] for i, each in enumerate(sizes)})
                assert all(outcome is True for outcome in outcomes), outcomes
                count += len(sizes)
            cpu += cpu_seconds(servers)
            most = max(most, held(cluster))
            assert all(small.read(key) == value for key, value in used.items())
        time.sleep(1.5)
        newest_first = flood.stat_many([str(i) for i in range(count)[::-1][:60_000]], 60)
        report(
            size=size,
            quota=quota,
            set_ms=set_ms,
            puts=count,
            server_cpu_us_per_put=1e6 * cpu / count,
            most_over_quota=most / QUOTA,
            settled_over_quota=held(cluster) / QUOTA,
            # 1 for an exact LRU: the objects that are newer than any evicted one, over all that are left.
            order=[*newest_first, None].index(None) / sum(map(bool, newest_first)),
        )


if __name__ == "__main__":
    for size, quota in itertools.product([2000, 100_000, 2_000_000], [None, QUOTA]):
        with running_pool(nodes=NODES, memory=MEMORY) as pool:
            measure(pool, size, quota)

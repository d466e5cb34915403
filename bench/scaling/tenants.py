"""What keeping namespaces in slabs of their own costs a full node: the same puts, from 1, 4 and 64."""

import numpy as np
from harness import cpu_seconds, pids, report, running_pool

from operations.test_metrics import scrape

MEMORY = 2 << 30
LEAST, MOST = 400_000, 4_000_000  # Kestrel's objects, in proportion to the node.


def main() -> None:
    data = np.random.default_rng(1).integers(0, 256, MOST, np.uint8)
    for count in 1, 4, 64:
        with running_pool(nodes=1, replicas=1, memory=MEMORY, secure=True) as cluster:
            clients = [cluster.connect(f"tenant{i}") for i in range(count)]
            random, node = np.random.default_rng(2), pids(cluster, "node")
            for turnover in range(3):  # The last is measured.
                before, cpu, written = scrape(cluster, "node:0"), cpu_seconds(node), 0
                while written < MEMORY:
                    size = int(LEAST * (MOST / LEAST) ** random.random())
                    clients[random.integers(count)].put(f"{turnover}/{written}", data[:size])
                    written += size
            cpu, after = cpu_seconds(node) - cpu, scrape(cluster, "node:0")
            report(
                namespaces=count,
                node_cpu_s_per_gb=cpu / written * 1e9,
                moved_share=(after - before)["node_compacted_bytes_total"] / written,
                memory_use=after["node_object_bytes"] / MEMORY,
            )
            for client in clients:
                client.close()


if __name__ == "__main__":
    main()

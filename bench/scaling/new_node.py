"""Puts into a node's new memory, beside puts into memory that objects have used before."""

import argparse
import os
import statistics
import time

import numpy as np
from harness import cpu_seconds, memory_mb, pids, report, running_pool

import rangewell

OBJECT = 128_000_000


def put(client: rangewell.Pool, node: list[int], name: str, count: int) -> tuple[float, float]:
    """The median wait in ms, and the node's processor seconds for each GB."""
    data = np.random.default_rng(1).integers(0, 255, OBJECT, dtype=np.uint8)
    before, waits = cpu_seconds(node), []
    for i in range(count):
        began = time.perf_counter()
        client.put(f"{name}/{i}", data)
        waits.append(time.perf_counter() - began)
    cost = (cpu_seconds(node) - before) / (count * OBJECT / 1e9)
    assert bytes(client.read(f"{name}/{count - 1}", [(0, OBJECT)])) == data.tobytes()
    return 1e3 * statistics.median(waits), cost


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gib", type=int, default=8)
    parser.add_argument("--pause", type=float, default=0, help="seconds between its start and the first put")
    parser.add_argument("--shared-memory", choices="01", default="0")
    options = parser.parse_args()
    os.environ["RANGEWELL_SHARED_MEMORY"] = options.shared_memory
    count = (options.gib << 30) * 8 // 10 // OBJECT
    began = time.perf_counter()
    settings = {"nodes": 1, "metas": 1, "replicas": 1, "memory": options.gib << 30, "overcommit": False}
    with running_pool(**settings) as cluster, cluster.connect() as client:
        start = time.perf_counter() - began
        node = pids(cluster, "node")
        time.sleep(options.pause)
        resident, idle_cpu = memory_mb(node), cpu_seconds(node)
        new_ms, new_cpu = put(client, node, "new", count)
        for i in range(count):
            client.remove(f"new/{i}")
        used_ms, used_cpu = put(client, node, "used", count)
        began = time.perf_counter()
        cluster.terminate("node:0")
        report(
            **vars(options),
            start_s=start,
            stop_s=time.perf_counter() - began,
            mb_before_puts=resident,
            cpu_s_before_puts=idle_cpu,
            new_put_ms=new_ms,
            used_put_ms=used_ms,
            new_cpu_s_per_gb=new_cpu,
            used_cpu_s_per_gb=used_cpu,
            new_over_used=new_ms / used_ms,
        )


if __name__ == "__main__":
    main()

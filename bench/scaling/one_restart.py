"""What the restart of a lone, full node costs: its time away, the copy that follows, memory, and puts."""

import argparse
import os
import re
import threading
import time
from pathlib import Path

from harness import report, running_pool

import rangewell
from local_pool import TRANSIENT, LocalPool, eventually

NODE = "node:0"


def metric(cluster: LocalPool, name: str) -> float:
    return float(re.findall(f"^rangewell_node_{name} (.+)", cluster.get(NODE, "/metrics")[1], re.M)[0])


def shared_mb() -> float:
    """Of the whole host, since no process is charged with a deposit."""
    return int(re.findall(r"^Shmem: +(\d+)", Path("/proc/meminfo").read_text(), re.M)[0]) / 1024


def restart(cluster: LocalPool, pool: rangewell.Pool, key: str, data: bytes, round_name: str) -> None:
    before = peak = shared_mb()
    finished = threading.Event()

    def watch_memory() -> None:
        nonlocal peak
        while not finished.wait(0.01):
            peak = max(peak, shared_mb())

    threading.Thread(target=watch_memory, daemon=True).start()
    began = time.monotonic()
    cluster.terminate(NODE)
    ended = time.monotonic()
    cluster.restart(NODE)
    assert eventually(lambda: pool.read(key, [(0, 100)], timeout=0.05), despite=TRANSIENT) == data[:100]
    back = time.monotonic()
    stored = refused = 0
    while metric(cluster, "frozen_slabs") > 0:
        try:
            stored += pool.put(f"{round_name}-{stored + refused}", data)
        except rangewell.Busy:
            refused += 1
        time.sleep(0.02)
    finished.set()
    report(
        kept=metric(cluster, "kept_replicas"),
        abandoned=metric(cluster, "abandoned_replicas"),
        stop_s=ended - began,
        away_s=back - began,
        copy_s=time.monotonic() - back,
        more_shared_mb=peak - before,
        puts_stored=stored,
        puts_refused=refused,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--memory", default="32GiB")
    parser.add_argument("--objects", type=int, default=2200)
    parser.add_argument("--bytes", type=int, default=16 << 20)
    options = parser.parse_args()
    data = os.urandom(options.bytes)
    batch = min(4096, max(1, (128 << 20) // options.bytes))
    with running_pool(nodes=1, replicas=1, memory=options.memory) as cluster, cluster.connect() as pool:
        for first in range(0, options.objects, batch):
            items = {str(key): data for key in range(first, min(first + batch, options.objects))}
            assert all(outcome is True for outcome in pool.put_many(items))
        for number in range(3):
            restart(cluster, pool, str(options.objects - 1), data, f"round{number}")


if __name__ == "__main__":
    main()

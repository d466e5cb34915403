"""A large node beside a small one, both filled until they evict, serving objects of 400 MB in turns."""

import argparse
import collections
import os
import re
import statistics
import time
from pathlib import Path

import numpy as np
from harness import pids, report, running_pool

import rangewell
from local_pool import LocalPool

GIB = 1 << 30
SIZE = 400_000_000
FIRST_30_PERCENT = [rangewell.strided(0, SIZE // 80 * 3 // 10, SIZE // 80, 80)]
TURNS = 16


def seconds(call, *arguments, **options) -> float:
    began = time.monotonic()
    call(*arguments, timeout=120, **options)
    return time.monotonic() - began


def huge_page_share(cluster: LocalPool) -> float:
    text = Path(f"/proc/{pids(cluster, 'node')[0]}/smaps_rollup").read_text()
    kib = {name: int(number) for name, number in re.findall(r"(\w+): +(\d+) kB", text)}
    return (kib["AnonHugePages"] + kib["ShmemPmdMapped"]) / kib["Rss"]


def take_turns(pools: dict[int, LocalPool], data: np.ndarray, shared_memory: str) -> None:
    """Each node goes first in every other turn, so that what the order costs can be told apart."""
    os.environ["RANGEWELL_SHARED_MEMORY"] = shared_memory
    clients = {gib: cluster.connect() for gib, cluster in pools.items()}
    whole, prefix = np.ones_like(data), np.ones(SIZE * 3 // 10, np.uint8)
    times = collections.defaultdict(list)
    for turn in range(TURNS):
        key = f"{shared_memory}/{turn}"
        for place, gib in enumerate(sorted(clients, reverse=turn % 2 == 0)):
            client = clients[gib]
            times[gib, "put", place].append(seconds(client.put, key, data))
            times[gib, "prefix", place].append(seconds(client.read, key, FIRST_30_PERCENT, into=prefix))
            times[gib, "whole", place].append(seconds(client.read, key, into=whole))
            assert np.array_equal(whole, data)
    for gib, client in clients.items():
        client.close()
        first_and_second = {
            f"{call}_ms": [round(1000 * statistics.median(times[gib, call, place]), 1) for place in (0, 1)]
            for call in ("put", "prefix", "whole")
        }
        report(gib=gib, shared_memory=shared_memory == "1", **first_and_second)


def main() -> None:
    half_the_machine = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") // 2 // GIB
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gib", type=int, default=min(64, half_the_machine))
    gib = parser.parse_args().gib
    data = np.random.default_rng(1).integers(0, 256, SIZE, np.uint8)
    began = time.monotonic()
    with running_pool(nodes=1, replicas=1, memory=gib * GIB) as large:
        with large.connect() as client:
            client.put("first", b"x")
        report(gib=gib, start_to_first_put_s=time.monotonic() - began)
        with running_pool(nodes=1, replicas=1, memory=2 * GIB) as small:
            pools = {gib: large, 2: small}
            for size, cluster in pools.items():
                # Sizes vary, so that evictions leave the free pages scattered.
                lengths = np.random.default_rng(2).integers(SIZE // 10, SIZE, size * GIB * 3 // SIZE)
                with cluster.connect() as client:
                    took = sum(seconds(client.put, f"old/{i}", data[:end]) for i, end in enumerate(lengths))
                rate = int(lengths.sum()) / 1e9 / took
                report(gib=size, fill_gb_per_s=rate, huge_page_share=huge_page_share(cluster))
            for shared_memory in "01":
                take_turns(pools, data, shared_memory)


if __name__ == "__main__":
    main()

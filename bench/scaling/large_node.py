"""A large node beside a small one, both filled until they evict, serving objects of 400 MB in turns."""

import argparse
import os
import statistics
import time

import numpy as np
from harness import report, running_pool, total

import rangewell

GIB = 1 << 30
SIZE = 400_000_000
FIRST_30_PERCENT = [rangewell.strided(0, SIZE // 80 * 3 // 10, SIZE // 80, 80)]


def seconds(call, *arguments, **options) -> float:
    began = time.monotonic()
    call(*arguments, timeout=120, **options)
    return time.monotonic() - began


def main() -> None:
    half_the_machine = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") // 2 // GIB
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gib", type=int, default=min(64, half_the_machine))
    gib = parser.parse_args().gib
    data = np.random.default_rng(1).integers(0, 256, SIZE, np.uint8)
    whole, prefix = np.ones_like(data), np.ones(SIZE * 3 // 10, np.uint8)
    began = time.monotonic()
    with running_pool(nodes=1, replicas=1, memory=gib * GIB) as large, large.connect() as to_large:
        to_large.put("first", b"x")
        report(gib=gib, start_to_first_put_s=time.monotonic() - began)
        with running_pool(nodes=1, replicas=1, memory=2 * GIB) as small, small.connect() as to_small:
            clients = {gib: to_large, 2: to_small}
            for size, client in clients.items():
                # Sizes vary, so that evictions leave the free pages scattered.
                lengths = np.random.default_rng(2).integers(SIZE // 10, SIZE, size * GIB * 3 // SIZE)
                took = sum(seconds(client.put, f"old/{i}", data[:length]) for i, length in enumerate(lengths))
                report(gib=size, fill_gb_per_s=int(lengths.sum()) / 1e9 / took)
            times = {(size, call): [] for size in clients for call in ("put", "whole", "prefix")}
            for key in map(str, range(15)):
                for size, client in clients.items():
                    times[size, "put"].append(seconds(client.put, key, data))
                    times[size, "prefix"].append(seconds(client.read, key, FIRST_30_PERCENT, into=prefix))
                    times[size, "whole"].append(seconds(client.read, key, into=whole))
                    assert np.array_equal(whole, data)
            for size in clients:
                report(
                    gib=size,
                    evictions=total(clients[size], "nodes", "evictions"),
                    **{
                        f"{call}_ms": round(1000 * statistics.median(of))
                        for (s, call), of in times.items()
                        if s == size
                    },
                )


if __name__ == "__main__":
    main()

"""How long a small put takes: alone, beside other threads' or tasks' puts, and in a `put_many`."""

import argparse
import asyncio
import itertools
import os
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from harness import report, running_pool

import rangewell

BATCH = 128

_keys = itertools.count()


def put_waits(pool: rangewell.Pool, data: bytes, seconds: float) -> list[float]:
    waits = []
    end = time.monotonic() + seconds
    while (began := time.monotonic()) < end:
        assert pool.put(str(next(_keys)), data)
        waits.append(time.monotonic() - began)
    return waits


async def puts_per_s_of_tasks(address: str, data: bytes, seconds: float) -> float:
    async def put_until(end: float) -> int:
        count = 0
        while time.monotonic() < end:
            assert await pool.put(str(next(_keys)), data)
            count += 1
        return count

    async with await rangewell.connect_async(address) as pool:
        began = time.monotonic()
        counts = await asyncio.gather(*(put_until(began + seconds) for _ in range(BATCH)))
        return sum(counts) / (time.monotonic() - began)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--metas", type=int, default=1)
    parser.add_argument("--memory", default="64MiB", help="of each node")
    parser.add_argument("--ledger", default="sqlite")
    parser.add_argument("--bytes", type=int, default=256 << 10)
    parser.add_argument("--seconds", type=float, default=3)
    options = parser.parse_args()
    data = os.urandom(options.bytes)
    shape = {"metas": options.metas, "ledger": options.ledger, "memory": options.memory}
    with running_pool(**shape) as cluster, cluster.connect() as pool:
        put_waits(pool, data, options.seconds)
        for count in 1, 4, 16:
            with ThreadPoolExecutor(count) as threads:
                runs = [threads.submit(put_waits, pool, data, options.seconds) for _ in range(count)]
            waits = [wait for run in runs for wait in run.result()]
            median_ms = 1000 * statistics.median(waits)
            report(**vars(options), threads=count, p50_ms=median_ms, puts_per_s=len(waits) / options.seconds)

        batches, began = 0, time.monotonic()
        while time.monotonic() < began + options.seconds:
            assert pool.put_many({str(next(_keys)): data for _ in range(BATCH)}) == [True] * BATCH
            batches += 1
        report(**vars(options), put_many=BATCH, puts_per_s=batches * BATCH / (time.monotonic() - began))

        rate = asyncio.run(puts_per_s_of_tasks(cluster.address, data, options.seconds))
        report(**vars(options), tasks=BATCH, puts_per_s=rate)


if __name__ == "__main__":
    main()

"""How long a small put takes: alone, beside other threads' puts, and in a `put_many`."""

import argparse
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


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--metas", type=int, default=1)
    parser.add_argument("--ledger", default="sqlite")
    parser.add_argument("--bytes", type=int, default=256 << 10)
    parser.add_argument("--seconds", type=float, default=3)
    options = parser.parse_args()
    data = os.urandom(options.bytes)
    with running_pool(metas=options.metas, ledger=options.ledger) as cluster, cluster.connect() as pool:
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


if __name__ == "__main__":
    main()

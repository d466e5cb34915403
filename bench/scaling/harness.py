"""What these measurements share. Run each as `PYTHONPATH=tests .venv/bin/python bench/scaling/NAME.py`."""

import asyncio
import contextlib
import json
import multiprocessing
import resource
import tempfile
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

import rangewell
from local_pool import TRANSIENT, LocalPool

SMALL = bytes(1000)
"""An object that takes one page of a node below 1 GiB."""

PAGE = 4096


@contextlib.contextmanager
def running_pool(**options: object) -> Iterator[LocalPool]:
    """Takes the options of `rangewell up`."""
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with tempfile.TemporaryDirectory(prefix="rangewell-scaling-") as folder:
        cluster = LocalPool(Path(folder, "pool"), **options)
        try:
            yield cluster
        finally:
            cluster.stop()


def workers(count: int) -> ProcessPoolExecutor:
    """Spawned, because a client does not survive a fork."""
    return ProcessPoolExecutor(count, multiprocessing.get_context("spawn"))


def report(**figures: object) -> None:
    rounded = {
        name: round(value, 4) if isinstance(value, float) else value for name, value in figures.items()
    }
    print(json.dumps(rounded), flush=True)


def pids(cluster: LocalPool, role: str) -> list[int]:
    return [cluster.processes[name]["pid"] for name in cluster.names(role)]


def cpu_seconds(processes: Iterable[int]) -> float:
    """From the scheduler, since clock ticks are too coarse for an idle process."""
    threads = (thread for pid in processes for thread in Path(f"/proc/{pid}/task").iterdir())
    return sum(int((thread / "schedstat").read_text().split()[0]) for thread in threads) / 1e9


def memory_mb(processes: Iterable[int], kind: str = "VmRSS") -> float:
    lines = (line for pid in processes for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    return sum(int(line.split()[1]) for line in lines if line.startswith(f"{kind}:")) * 1024 / 1e6


def descriptors(pid: int) -> int:
    return len(list(Path(f"/proc/{pid}/fd").iterdir()))


def total(client: rangewell.Pool, servers: str, field: str) -> int:
    """Sums a field of the status over "nodes" or "metas"."""
    return sum(server[field] for server in client.status(timeout=10)[servers])


def percentile_ms(waits: list[float], percent: float) -> float:
    return round(float(np.percentile(waits, percent)) * 1000, 1)


def put_small(address: str, prefix: str, count: int, rate: float, most_in_flight: int = 2000, data=SMALL):
    """Puts keys `prefix/0`, `prefix/1`, ... Returns the waits, from when each was due, and failures."""

    async def run() -> tuple[list[float], int]:
        waits, failures, numbers = [], 0, iter(range(count))

        async def take_turns() -> None:
            nonlocal failures
            for number in numbers:
                due = began + number / rate
                await asyncio.sleep(due - time.monotonic())
                try:
                    await client.put(f"{prefix}/{number}", data, timeout=5)
                except TRANSIENT:
                    failures += 1
                waits.append(time.monotonic() - due)

        async with await rangewell.connect_async(address, threads=1, timeout=60) as client:
            began = time.monotonic()
            await asyncio.gather(*(take_turns() for _ in range(most_in_flight)))
        return waits, failures

    return asyncio.run(run())


def fill(cluster: LocalPool, prefix: str, count: int, writers: int = 4, data=SMALL) -> None:
    """Puts keys `prefix/WRITER/NUMBER` as fast as the pool takes them."""
    with workers(writers) as pool:
        jobs = [
            pool.submit(put_small, cluster.address, f"{prefix}/{writer}", count // writers, 1e9, 256, data)
            for writer in range(writers)
        ]
        assert sum(job.result()[1] for job in jobs) == 0, "some puts failed"

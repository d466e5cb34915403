"""Objects to lose, and readers that notice if one is."""

import contextlib
import random
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

import rangewell
from local_pool import PATIENCE, TRANSIENT, LocalPool, contents, eventually

Objects = dict[str, bytes]


def fill(cluster: LocalPool, count: int = 24, prefix: str = "k", **options) -> Objects:
    """Enough keys that every node and meta server has some."""
    objects = {f"{prefix}{i}": contents(400_000 + i, (prefix, i)) for i in range(count)}
    with cluster.connect() as pool:
        for key, data in objects.items():
            assert pool.put(key, data, timeout=PATIENCE, **options)
    return objects


def outlast_confirmations() -> None:
    """A put writes nothing to the ledger. Only after this does it show that a later beat has landed there."""
    time.sleep(1.75)


def assert_readable(cluster: LocalPool, objects: Objects) -> None:
    """By a new client, at the first attempt."""
    with cluster.connect() as pool:
        for key, data in objects.items():
            assert pool.read(key, timeout=PATIENCE) == data


def assert_readable_again(cluster: LocalPool, objects: Objects) -> None:
    """After an outage. Errors may come first, but no miss and no other bytes."""
    with cluster.connect() as pool:
        for key, data in objects.items():
            assert eventually(lambda key=key: pool.read(key), despite=TRANSIENT) == data
        # Those reads may have come before the takeover, under the earlier owners' leases.
        eventually(lambda: pool.status()["serving"], despite=TRANSIENT)
    assert_readable(cluster, objects)


def holders(cluster: LocalPool, objects: Objects) -> dict[str, set[str]]:
    """The names of the nodes that hold each key."""
    with cluster.connect() as pool:
        infos = pool.stat_many(objects, timeout=PATIENCE)
    return {key: set(map(cluster.name_at, info.holders)) for key, info in zip(objects, infos, strict=True)}


def await_miss(pool: rangewell.Pool, key: str) -> None:
    """Errors may come first, but no bytes."""

    def missed() -> bool:
        with pytest.raises(rangewell.Miss):
            pool.read(key)
        return True

    eventually(missed, despite=TRANSIENT)


@contextlib.contextmanager
def reading(cluster: LocalPool, objects: Objects) -> Iterator[None]:
    """Reads from before the block until after it. Every read must succeed, with the right bytes."""
    stop = threading.Event()

    def read_until_stopped(seed: int) -> None:
        rng = random.Random(seed)
        while not stop.wait(0.002):
            key, data = rng.choice(list(objects.items()))
            length = rng.randint(1, 5000)
            ranges = rangewell.strided(0, length, 5000, 80)
            expected = b"".join(data[offset : offset + length] for offset, _ in ranges)
            assert pool.read(key, ranges, timeout=PATIENCE) == expected

    def await_more_reads() -> None:
        goal = pool.counters()["reads"] + 100
        eventually(lambda: pool.counters()["reads"] >= goal or any(reader.done() for reader in readers))

    with cluster.connect() as pool, ThreadPoolExecutor(3) as threads:
        readers = [threads.submit(read_until_stopped, seed) for seed in range(3)]
        try:
            await_more_reads()
            yield
            await_more_reads()
        finally:
            stop.set()
        for reader in readers:
            reader.result()


@contextlib.contextmanager
def writing(cluster: LocalPool) -> Iterator[Objects]:
    """Puts new objects throughout the block, and has a second client read each back. Nothing may fail."""
    written: Objects = {}
    stop = threading.Event()

    def write_until_stopped() -> None:
        while not written or not stop.wait(0.02):
            key = f"written{len(written)}"
            data = contents(20_000, key)
            assert writer.put(key, data, timeout=PATIENCE, replicas=1 + len(written) % 2)
            written[key] = data
            assert reader.read(key, timeout=PATIENCE) == data

    with cluster.connect() as writer, cluster.connect() as reader, ThreadPoolExecutor(1) as thread:
        running = thread.submit(write_until_stopped)
        try:
            yield written
        finally:
            stop.set()
        running.result()

"""How long listing, clearing and expiry take, and what they cost the reads of another namespace."""

import argparse
import multiprocessing
import os
import random
import time
from collections.abc import Callable
from multiprocessing.connection import Connection

from harness import report, running_pool, total

import rangewell

BATCH = 20_000
READ_KEYS = 1000


def read_until_told(address: str, orders: Connection) -> None:
    """Each read follows a stat, so it passes through a meta server as a first read would."""
    with rangewell.connect(address, "reader", threads=1) as pool:
        objects = {str(number): os.urandom(1000) for number in range(READ_KEYS)}
        assert pool.put_many(objects) == [True] * READ_KEYS
        waits: list[float] = []
        while True:
            key, began = str(int(READ_KEYS * random.random() ** 3)), time.monotonic()
            assert key in pool
            assert pool.read(key, [(0, 1000)]) == objects[key]
            waits.append(time.monotonic() - began)
            if orders.poll(0.001):
                orders.recv()
                orders.send(sorted(waits))
                waits.clear()


def fill(pool: rangewell.Pool, count: int, expires_at: float | None = None) -> list[str]:
    keys = [os.urandom(random.choice([8, 8, 8, 16, 60])).hex() for _ in range(count)]
    for first in range(0, count, BATCH):
        batch = dict.fromkeys(keys[first : first + BATCH], b"data")
        ttl = expires_at and expires_at - time.monotonic()
        assert pool.put_many(batch, 120, ttl=ttl) == [True] * len(batch)
    return sorted(keys)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--keys", type=int, default=1_000_000)
    parser.add_argument("--ledger", default="sqlite")
    options = parser.parse_args()
    with running_pool(memory="2GiB", ledger=options.ledger) as cluster, cluster.connect() as pool:
        orders, theirs = multiprocessing.Pipe()
        spawn = multiprocessing.get_context("spawn").Process
        reader = spawn(target=read_until_told, args=(cluster.address, theirs), daemon=True)
        reader.start()
        theirs.close()

        def take_waits() -> list[float]:
            orders.send(None)
            return orders.recv()

        def measure(name: str, work: Callable[[], object]):
            take_waits()
            began = time.monotonic()
            result = work()
            seconds, waits = time.monotonic() - began, take_waits()
            shares = {"p50_ms": 0.5, "p99_ms": 0.99, "max_ms": 1}
            reads = {name: 1000 * waits[int(share * (len(waits) - 1))] for name, share in shares.items()}
            report(**vars(options), during=name, seconds=seconds, reads=len(waits), **reads)
            return result

        def await_empty() -> None:
            while total(pool, "nodes", "replicas") > 2 * READ_KEYS:
                time.sleep(0.25)

        began = time.monotonic()
        keys = fill(pool, options.keys)
        filling = time.monotonic() - began
        measure("nothing", lambda: time.sleep(2))
        assert sorted(measure("keys", lambda: list(pool.keys()))) == keys
        assert sorted(measure("ls", lambda: cluster.run("ls")).stdout.decode().split()) == keys
        assert measure("keys of one prefix", lambda: list(pool.keys(keys[0]))) == keys[:1]
        assert measure("clear", pool.clear) <= len(keys)
        assert list(pool.keys()) == []

        expires_at = time.monotonic() + 2 * filling + 1
        fill(pool, options.keys, expires_at)
        time.sleep(max(0.0, expires_at - time.monotonic()))
        measure("the expiry of all", await_empty)
        assert list(pool.keys()) == []
        reader.kill()


if __name__ == "__main__":
    main()

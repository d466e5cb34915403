"""For `make test-large`. It needs minutes and 6 GB, and each read has 1 s, so `.ci/run` leaves it out."""

import contextlib
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_pool import TRANSIENT

OBJECTS, WRITERS, READERS = 1_000_000, 4, 16


@pytest.mark.timeout(1800)
def test_a_rolling_restart_of_the_meta_servers_fails_no_read(start_pool):
    cluster, over = start_pool(nodes=4, memory="16GiB", ledger="etcd"), threading.Event()

    def fill(writer: int) -> None:
        """Every hundredth object has a byte, and only those are read."""
        with cluster.connect() as pool:
            for first in range(writer * 1000, OBJECTS, WRITERS * 1000):
                left = {f"{n:032}": b"" if n % 100 else b"x" for n in range(first, first + 1000)}
                while left:
                    outcomes = zip(left, pool.put_many(left, 20), strict=True)
                    left = {key: left[key] for key, outcome in outcomes if not isinstance(outcome, bool)}

    def read(seed: int) -> list[bool]:
        outcomes, dice = [], random.Random(seed)
        while not over.is_set():
            with cluster.connect() as pool:  # A new client has no placements.
                for _ in range(50):
                    outcomes.append(False)
                    with contextlib.suppress(*TRANSIENT):
                        assert pool.read(f"{dice.randrange(0, OBJECTS, 100):032}", timeout=1) == b"x"
                        outcomes[-1] = True
                    time.sleep(0.02)
        return outcomes

    def await_readiness(meta: str) -> None:
        """It can take longer than other tests are prepared to wait."""
        while True:
            with contextlib.suppress(OSError):
                if cluster.get(meta, "/readyz")[0] == 200:
                    return
            time.sleep(0.2)

    with ThreadPoolExecutor(READERS) as threads:
        list(threads.map(fill, range(WRITERS)))
        for meta in cluster.names("meta"):
            await_readiness(meta)
        readers = threads.map(read, range(READERS))
        try:
            for meta in cluster.names("meta"):
                cluster.terminate(meta)
                cluster.restart(meta)
                await_readiness(meta)
        finally:
            over.set()
        outcomes = [outcome for reader in readers for outcome in reader]
    assert any(outcomes)
    assert all(outcomes), f"{outcomes.count(False)} of {len(outcomes)} reads failed"

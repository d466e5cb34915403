"""A node that leaves its index with a custodian does not need the memory for that twice."""

import contextlib
import os
import re
import signal
from collections.abc import Callable
from pathlib import Path

import pytest

from local_pool import BUILD, PATIENCE, TRANSIENT, LocalPool, eventually

pytestmark = pytest.mark.skipif(
    BUILD.name.startswith(("build-asan", "build-tsan")), reason="they have their own heap"
)

COUNT, ATTRIBUTE_BYTES = 100_000, 800


def heap_and_index(pid: int) -> tuple[int, int]:
    """The index comes first, so that a slow look cannot add an early heap to a late index."""
    index = 0
    for entry in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            index += entry.stat().st_size if "rangewell-index" in os.readlink(entry) else 0
    heap = re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())
    return int(heap[1]) << 10 if heap else 0, index


@pytest.fixture
def filled(start_pool: Callable[..., LocalPool]) -> LocalPool:
    cluster = start_pool(nodes=1, metas=1, replicas=1, memory="512MiB")
    with cluster.connect() as pool:
        for first in range(0, COUNT, 2000):
            batch = [(f"{i:064}", bytes(2048), bytes(ATTRIBUTE_BYTES)) for i in range(first, first + 2000)]
            eventually(
                lambda batch=batch: all(
                    isinstance(each, bool) for each in pool.put_many(batch, timeout=PATIENCE)
                ),
                despite=TRANSIENT,
            )
    return cluster


def test_a_successor_takes_no_more_heap(filled: LocalPool) -> None:
    before, _ = heap_and_index(filled.processes["node:0"]["pid"])
    filled.send(signal.SIGTERM, "node:0")
    eventually(lambda: not filled.alive("node:0"))
    filled.restart("node:0")
    with filled.connect() as pool:
        eventually(lambda: pool.read(f"{0:064}"), despite=TRANSIENT)
    after, _ = heap_and_index(filled.processes["node:0"]["pid"])
    assert after > COUNT * ATTRIBUTE_BYTES
    assert after - before < COUNT * 100


def test_records_are_freed_as_the_index_is_written(filled: LocalPool) -> None:
    pid = filled.processes["node:0"]["pid"]
    before = peak = sum(heap_and_index(pid))
    assert before > COUNT * ATTRIBUTE_BYTES
    filled.send(signal.SIGTERM, "node:0")

    def has_ended() -> bool:
        nonlocal peak
        with contextlib.suppress(OSError):
            peak = max(peak, sum(heap_and_index(pid)))
        return not filled.alive("node:0")

    eventually(has_ended)
    assert f"left {COUNT} replicas" in (filled.directory / "node-0.log").read_text()
    assert peak - before < COUNT * ATTRIBUTE_BYTES / 3

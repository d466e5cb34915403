"""A whole read may take several tries, and each must have all of a destination that is given only once."""

import asyncio
import tracemalloc
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
import pytest

import rangewell
from local_pool import PATIENCE, LocalPool

PAGES = [(8, 4), (0, 4)]


class Stream:
    """Good for one pass, without being an iterator."""

    def __init__(self) -> None:
        self._rest = iter(PAGES)

    def __iter__(self) -> Iterator[tuple[int, int]]:
        return self._rest


def refilled() -> Iterator[list[int]]:
    fields = [0, 0]
    for fields[:] in PAGES:
        yield fields


KINDS: dict[str, Callable[[], Any]] = {
    "iterator": lambda: iter(PAGES),
    "stream": Stream,
    "list of iterators": lambda: [iter(each) for each in PAGES],
    "refilled list": refilled,
    "table": lambda: np.array(PAGES),
}


def replace(cluster: LocalPool, reader: rangewell.Pool, key: str, old: bytes) -> None:
    """Leaves `reader` knowing the old version."""
    with cluster.connect() as writer:
        assert writer.put(key, old, PATIENCE)
        assert reader.read(key, timeout=PATIENCE) == old
        assert writer.remove(key, PATIENCE) and writer.put(key, b"abcdefgh", PATIENCE)


@pytest.fixture
def cluster(start_pool: Callable[..., LocalPool]) -> LocalPool:
    return start_pool(nodes=1, metas=1, replicas=1)


def test_a_read_that_starts_over_fills_the_same_pieces(cluster: LocalPool) -> None:
    with cluster.connect() as reader:
        for kind, ranges in KINDS.items():
            for old in (b"old", b"too large for the destination"):
                key = f"{kind} {len(old)}"
                replace(cluster, reader, key, old)
                pages, spare = bytearray(b"." * 12), bytearray(b"." * 8)
                into = [rangewell.Pieces(pages, ranges()), spare]
                assert reader.read(key, into=into, timeout=PATIENCE) is into
                assert (pages, spare) == (b"efgh....abcd", b"........"), key


def test_so_does_one_under_asyncio(cluster: LocalPool) -> None:
    async def read(into: rangewell.Pieces) -> None:
        async with await rangewell.connect_async(cluster.address, timeout=PATIENCE) as reader:
            with cluster.connect() as writer:
                assert writer.put("k", b"old", PATIENCE)
                assert await reader.read("k", timeout=PATIENCE) == b"old"
                assert writer.remove("k", PATIENCE) and writer.put("k", b"abcdefgh", PATIENCE)
            assert await reader.read("k", into=into, timeout=PATIENCE) is into

    pages = bytearray(b"." * 12)
    asyncio.run(read(rangewell.Pieces(pages, iter(PAGES))))
    assert pages == b"efgh....abcd"


def test_an_iterator_that_has_failed_is_not_taken_for_one_that_has_ended(cluster: LocalPool) -> None:
    def ranges() -> Iterator[tuple[int, int]]:
        yield PAGES[0]
        raise ValueError("no more pages")

    with cluster.connect() as reader:
        replace(cluster, reader, "k", b"old")
        with pytest.raises(ValueError, match="no more pages"):
            reader.read("k", into=[rangewell.Pieces(bytearray(12), ranges()), bytearray(8)], timeout=PATIENCE)


def test_each_of_several_pieces_keeps_its_own_ranges(cluster: LocalPool) -> None:
    """The first is taken in as part of a small call, which the second then proves to be a large one."""
    with cluster.connect() as reader:
        replace(cluster, reader, "k", b"old")
        pages, between = bytearray(b"." * 12), bytearray(1)
        table = rangewell.Pieces(between, np.array([(0, 1)]))
        first, *rest = (rangewell.Pieces(pages, each) for each in ([(9, 2)], iter([(4, 3)]), iter([(0, 2)])))
        reader.read("k", into=[first, table, *rest], timeout=PATIENCE)
        assert (pages, between) == (b"gh..def..ab.", b"c")


def test_no_python_object_is_kept_for_each_range(cluster: LocalPool) -> None:
    """Freeing millions of them would make the call late."""
    count = 100_000
    pages = bytearray(2 * count)
    with cluster.connect() as reader:
        replace(cluster, reader, "k", b"old")
        tracemalloc.start()
        try:
            reader.read(
                "k", into=rangewell.Pieces(pages, ((2 * i, 1) for i in range(count))), timeout=PATIENCE
            )
            _, peak = tracemalloc.get_traced_memory()
        finally:
            tracemalloc.stop()
    assert pages[:16:2] == b"abcdefgh"
    assert peak < 8 * count  # Not even a pointer for each.

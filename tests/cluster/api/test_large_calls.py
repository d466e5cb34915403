"""Calls with very many ranges, buffers or keys keep to their deadlines, and let other calls by."""

import asyncio
import itertools
import threading
import time
from collections.abc import Iterator

import numpy as np
import pytest

import rangewell
from local_pool import BUILD, PATIENCE, contents, run_python


@pytest.mark.parametrize("call", ["read", "read_many", "stat", "put", "pin", "prefetch", "explain_many"])
def test_arguments_are_not_taken_in_past_the_deadline(pool, call):
    taken = itertools.count()

    def slowly(item):
        time.sleep(0.2)  # The whole timeout.
        for _ in zip(range(60_000), taken, strict=False):
            yield item

    with pytest.raises(rangewell.Timeout):
        if call == "read":
            pool.read("k", slowly((0, 1)), timeout=0.2)
        elif call == "read_many":
            pool.read_many(slowly(rangewell.ObjectRead("k", [], bytearray())), timeout=0.2)
        elif call == "stat":
            pool.stat_many(slowly("k"), timeout=0.2)
        elif call == "pin":
            pool.pin(slowly("k"), 60, timeout=0.2)
        elif call != "put":
            getattr(pool, call)(slowly("k"), timeout=0.2)
        else:
            pool.put("k", rangewell.Pieces(b"x", slowly((0, 1))), timeout=0.2)
    assert next(taken) <= 16_384


def test_the_time_counts_from_the_start_of_the_call(pool, stored):
    def slowly():
        time.sleep(0.2)
        yield (0, 1)

    with pytest.raises(rangewell.Timeout):
        pool.read("k", slowly(), timeout=0.2)


def test_past_a_limit_a_call_is_invalid(pool):
    pool.put("described", b"x", attributes=bytes(256 << 10), timeout=PATIENCE)
    for call in [
        lambda: pool.stat_each(["k"] * 65_537, timeout=PATIENCE),
        lambda: pool.stat_each(["described"] * 513, timeout=PATIENCE),
        lambda: pool.read_many([rangewell.ObjectRead("k", [], bytearray())] * 65_537, timeout=PATIENCE),
        lambda: pool.read("k", [(0, 0)] * (2**22 + 1), timeout=PATIENCE),
        lambda: pool.put("k", [b""] * (2**17 + 1), timeout=PATIENCE),
        lambda: pool.put("k", rangewell.Pieces(b"", [(0, 0, 0, 2**22 + 1)]), timeout=PATIENCE),
    ]:
        with pytest.raises(ValueError, match="at most"):
            call()


def test_the_largest_stat_answers_every_key(pool, stored):
    answers = pool.stat_many(["k", "absent"] * 32_768, timeout=PATIENCE)
    assert [info and info.size for info in answers] == [len(stored), None] * 32_768


def test_a_large_stat_with_no_time_still_answers_every_key(pool):
    answers = pool.stat_each(["k"] * 50_000, timeout=0)
    assert [type(answer) for answer in answers] == [rangewell.Timeout] * 50_000


def test_answers_are_handed_back_a_few_at_a_time(pool, stored):
    with rangewell._native.Scope(pool._connection) as caller:
        call = caller.stat(["k"] * 20_000, False, False, False, PATIENCE, True)
    answers, left = call.result()
    assert len(answers) <= 1024
    assert len(answers) + left == 20_000


def test_progress_is_final_across_batches_of_ranges(pool, stored):
    expected = stored[:900_000:3]
    into, right = bytearray(len(expected)), []
    ranges = rangewell.strided(0, 1, 3, len(expected))
    pool.read(
        "k", ranges, into=into, timeout=PATIENCE, on_progress=lambda n: right.append(into[:n] == expected[:n])
    )
    assert all(right)
    assert into == expected


def test_an_event_loop_runs_while_arguments_are_taken_in_and_cancelling_waits(pool):
    data = contents(100_000, "cancelled")
    pool.put("k", data, timeout=PATIENCE)
    into = np.zeros(len(data), np.uint8)
    entered, cancelled = threading.Event(), threading.Event()

    def ranges():
        entered.set()
        assert cancelled.wait(PATIENCE)
        yield (0, len(data))

    async def main():
        read = asyncio.create_task(rangewell.AsyncPool(pool).read("k", ranges(), into=into, timeout=PATIENCE))
        await asyncio.to_thread(entered.wait, PATIENCE)
        read.cancel()
        await asyncio.sleep(0)
        cancelled.set()
        with pytest.raises(asyncio.CancelledError):
            await read
        assert into.tobytes() == data

    asyncio.run(main())


@pytest.mark.parametrize("count", [10, 9000, 50_000])
def test_ranges_that_a_small_read_accepts_are_accepted_in_a_large_one(pool, count: int) -> None:
    data = contents(100_000, "ranges")
    assert pool.put("k", data, timeout=PATIENCE)
    ranges = [iter((2 * i, 1)) for i in range(count)]
    assert pool.read("k", ranges, timeout=PATIENCE) == data[: 2 * count : 2]


def test_a_mapping_with_too_many_keys_is_refused_unread(pool) -> None:
    taken = itertools.count()

    class Many(dict[str, bytes]):
        def items(self) -> Iterator[tuple[str, bytes]]:
            return ((str(next(taken)), b"") for _ in range(200_000))

    with pytest.raises(ValueError, match="at most"):
        pool.put_many(Many(), timeout=PATIENCE)
    assert next(taken) == 65_537


@pytest.mark.skipif("san" in BUILD.name, reason="a sanitizer has its own allocator")
def test_the_caller_of_a_put_many_does_not_free_large_attributes(shared_pool) -> None:
    script = """
import sys, time, rangewell
pool, attributes = rangewell.connect(sys.argv[1], timeout=60), bytes(256 << 10)
def share_of_work_after_the_last_object():
    times = [time.thread_time()]
    def objects():
        yield from [("k", b"", attributes)] * 1000
        times.append(time.thread_time())
        raise KeyError
    try:
        pool.put_many(objects(), timeout=60)
    except KeyError:
        return (time.thread_time() - times[1]) / (times[1] - times[0])
print(min(share_of_work_after_the_last_object() for _ in range(3)))
"""
    assert float(run_python(script, shared_pool.address, MALLOC_MMAP_THRESHOLD_="65536")) < 0.04

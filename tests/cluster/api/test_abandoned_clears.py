"""A clear that has raised harms no later put, however it raised."""

import asyncio

import pytest

import rangewell
from local_pool import PATIENCE

LATER = {f"later{i}": b"x" for i in range(300)}


def assert_later_puts_stay(pool: rangewell.Pool, idle: rangewell.Pool) -> None:
    assert pool.put_many(LATER, PATIENCE) == [True] * len(LATER)
    for _ in range(3):  # By then the first would have got through every shard too.
        idle.clear()
    assert len(list(pool.keys())) == len(LATER)


def test_a_clear_stops_when_its_progress_callback_raises(start_pool) -> None:
    def interrupt(_count: int) -> None:
        raise KeyboardInterrupt

    cluster = start_pool()
    with cluster.connect() as pool, cluster.connect("idle") as idle:
        assert pool.put_many({"first": b"x"}, PATIENCE) == [True]
        pool.clear()
        with pytest.raises(KeyboardInterrupt):
            pool.clear(on_progress=interrupt)
        assert_later_puts_stay(pool, idle)


def test_so_does_one_whose_task_is_cancelled(start_pool) -> None:
    async def cancel_and_put(pool: rangewell.Pool, idle: rangewell.Pool) -> None:
        clearing = asyncio.create_task(rangewell.AsyncPool(pool).clear())
        await asyncio.sleep(0)
        clearing.cancel()
        with pytest.raises(asyncio.CancelledError) as cancellation:
            await clearing
        cluster.resume(*cluster.names("meta"))
        assert_later_puts_stay(pool, idle)
        assert cancellation.tb  # That has kept the call's frames alive.

    cluster = start_pool()
    with cluster.connect() as pool, cluster.connect("idle") as idle:
        cluster.pause(*cluster.names("meta"))
        asyncio.run(cancel_and_put(pool, idle))

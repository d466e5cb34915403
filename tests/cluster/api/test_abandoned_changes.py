"""A change that has raised undoes no later one, however it raised."""

import asyncio
from collections.abc import Coroutine

import pytest

import rangewell
from local_pool import PATIENCE, eventually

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


async def abandon(*calls: Coroutine[object, object, object]) -> None:
    tasks = [asyncio.create_task(call) for call in calls]
    await asyncio.sleep(0)
    for task in tasks:
        task.cancel()
    await asyncio.wait(tasks)
    assert all(task.cancelled() for task in tasks)


def test_a_cancelled_remove_spares_later_puts(start_pool) -> None:
    async def cancel_and_put(pool: rangewell.AsyncPool) -> None:
        await abandon(*map(pool.remove, LATER))
        # These try again no sooner than the cancelled ones would.
        twins = asyncio.gather(*(pool.remove(f"twin of {key}", PATIENCE) for key in LATER))
        await asyncio.to_thread(cluster.restart, "meta:0")
        assert await pool.put_many(LATER, PATIENCE) == [True] * len(LATER)
        await twins
        assert len([key async for key in pool.keys("later")]) == len(LATER)

    cluster = start_pool(metas=1)
    with cluster.connect() as pool:
        cluster.terminate("meta:0")
        asyncio.run(cancel_and_put(rangewell.AsyncPool(pool)))


@pytest.mark.parametrize("order", ["drain", "cancel_drain", "set_quota"])
def test_a_cancelled_order_is_not_sent_once_the_pool_is_back(start_pool, order) -> None:
    async def cancel(pool: rangewell.AsyncPool) -> None:
        await abandon(pool.set_quota("a", 1 << 20) if order == "set_quota" else getattr(pool, order)(node))
        # These try again no sooner than the cancelled one would.
        twins = asyncio.gather(*(pool.set_quota(f"twin{i}", 1 << 20, timeout=PATIENCE) for i in range(8)))
        other_drain = asyncio.create_task(pool.drain(other, PATIENCE))
        await asyncio.to_thread(cluster.restart, "meta:0")
        await asyncio.gather(twins, other_drain)

    def draining() -> set[str]:
        return {each["address"] for each in pool.status()["nodes"] if each["draining"]}

    cluster = start_pool(metas=1, nodes=4)
    with cluster.connect() as pool:
        node, other = (each["address"] for each in pool.status()["nodes"][:2])
        if order == "cancel_drain":
            pool.drain(node)
        before = draining()
        cluster.terminate("meta:0")
        asyncio.run(cancel(rangewell.AsyncPool(pool)))
        eventually(lambda: sum(each["up"] for each in pool.status()["nodes"]) == 4)
        assert (pool.quota("a"), draining()) == (None, before | {other})

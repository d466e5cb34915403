"""Calls end when they should, whatever else their process is waiting for."""

import asyncio
import concurrent.futures
import threading

import pytest

import rangewell
from local_pool import PATIENCE, eventually


def test_none_waits_for_the_event_loops_executor(shared_pool):
    async def main() -> None:
        loop, released = asyncio.get_running_loop(), threading.Event()
        loop.set_default_executor(concurrent.futures.ThreadPoolExecutor(1))
        blocker = loop.run_in_executor(None, released.wait, PATIENCE)
        async with await rangewell.connect_async(shared_pool.address, timeout=PATIENCE) as pool:
            assert (await pool.status(PATIENCE))["nodes"]
            for call in (pool.drain, pool.cancel_drain):
                with pytest.raises((rangewell.Error, ValueError)):
                    await call("127.0.0.1:1", 0.05)
        released.set()
        assert await blocker, "the calls waited for it"

    asyncio.run(main())


@pytest.mark.parametrize("call", ["status", "drain", "cancel_drain"])
def test_closing_a_client_ends_them(start_pool, call):
    cluster = start_pool(nodes=1, replicas=1, metas=1)
    arguments = [] if call == "status" else [cluster.processes["node:0"]["listen"]]

    def closed_in_mid_call() -> bool:
        cluster.resume("meta:0")
        pool = cluster.connect()
        cluster.pause("meta:0")
        waiting = threads.submit(getattr(pool, call), *arguments, timeout=2 * PATIENCE)
        concurrent.futures.wait([waiting], 0.1)
        pool.close()
        error = waiting.exception(PATIENCE)
        assert "closed" in str(error)
        return isinstance(error, rangewell.Unavailable)  # Otherwise the call had not begun.

    with concurrent.futures.ThreadPoolExecutor() as threads:
        eventually(closed_in_mid_call)
    cluster.resume("meta:0")


def test_a_refused_read_waits_for_no_other_thread_or_task(start_pool):
    cluster = start_pool(nodes=1, replicas=1, metas=1)
    turns, waited = 0, []

    async def read(pool: rangewell.AsyncPool) -> None:
        began = turns
        try:
            await pool.read("k", [(0, 8)], timeout=0.05)
        except rangewell.Busy:
            waited.append(turns - began)
        except (rangewell.Timeout, rangewell.Unavailable):
            pass

    async def main() -> None:
        nonlocal turns
        async with await rangewell.connect_async(cluster.address, timeout=PATIENCE) as pool:
            cluster.pause("meta:0")
            reads = []
            while len(waited) < 50:
                reads.append(asyncio.create_task(read(pool)))
                turns += 1
                await asyncio.sleep(0)
            await asyncio.gather(*reads)

    asyncio.run(asyncio.wait_for(main(), PATIENCE))
    cluster.resume("meta:0")
    assert not any(waited)

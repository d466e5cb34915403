"""What the Python package adds: buffers of every kind, threads, asyncio and fork."""

import array
import asyncio
import gc
import mmap
import os
import weakref
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import rangewell
from local_pool import BUILD, PATIENCE, contents, eventually, run_python


class Tensor:
    """Offers its memory by DLPack alone, as PyTorch's tensors do."""

    def __init__(self, values: np.ndarray) -> None:
        self.values = values

    def __dlpack__(self, **options):
        return self.values.__dlpack__(**options)

    def __dlpack_device__(self):
        return self.values.__dlpack_device__()


def test_any_contiguous_buffer_will_do(pool):
    buffers = [bytearray(8), array.array("i", [0, 0]), np.zeros((2, 2), np.float16), mmap.mmap(-1, 8)]
    tensor = Tensor(np.zeros((2, 4), np.uint8))
    data = contents(40, "mixed")
    pool.put("in", data)
    into = [*buffers, tensor]
    assert pool.read("in", into=into) is into
    assert b"".join(map(bytes, [*buffers, tensor.values])) == data
    pool.put("out", [b"", *into, memoryview(b"end")])
    assert pool.read("out") == data + b"end"
    with pytest.raises(ValueError, match="contiguous"):
        pool.read("in", [(0, 4)], into=Tensor(tensor.values[:, :2]))


def test_pieces_scatter_and_gather_pages(pool):
    data = contents(3000 * 100, "pages")
    pool.put("k", data)
    pages = np.zeros((4000, 100), np.uint8)
    chosen = np.random.default_rng(0).permutation(4000)[:3000]
    pieces = rangewell.Pieces(pages, np.column_stack([chosen * 100, np.full(3000, 100)]))
    pool.read("k", into=pieces)
    assert pages[chosen].tobytes() == data
    assert not np.delete(pages, chosen, axis=0).any()
    pool.put("again", pieces)
    assert pool.read("again") == data


def test_a_larger_destination_keeps_its_tail(pool, stored):
    assert pool.read("k", [(5, 3)], into=bytearray(b"......")) == stored[5:8] + b"..."


def test_stat_many_answers_in_order(pool):
    for i in range(0, 600, 50):
        pool.put(str(i), bytes(i))
    sizes = [info and info.size for info in pool.stat_many(map(str, range(600)), timeout=PATIENCE)]
    assert sizes == [i if i % 50 == 0 else None for i in range(600)]
    assert pool.stat_many([]) == []


def test_progress_announces_only_final_bytes(pool):
    data = contents(20_000_000, "progress")
    sent, verified = [], []
    pool.put("k", data, on_progress=sent.append)
    out = bytearray(len(data))

    def check(count: int) -> None:
        assert out[:count] == data[:count]
        verified.append(count)

    pool.read("k", into=out, on_progress=check, timeout=PATIENCE)
    for steps in [sent, verified]:
        assert steps == sorted(steps)
        assert steps[-1] == len(data)


def test_an_exception_from_on_progress_comes_after_the_last_write(pool):
    data = contents(20_000_000, "progress")
    pool.put("k", data)
    out = bytearray(len(data))
    with pytest.raises(ZeroDivisionError):
        pool.read("k", into=out, on_progress=lambda count: count / 0, timeout=PATIENCE)
    assert out[-100:] == data[-100:]


def test_threads_share_a_connection(pool, stored):
    def read(offset: int) -> bool:
        return pool.read("k", [(offset, 9999)], timeout=PATIENCE) == stored[offset : offset + 9999]

    with ThreadPoolExecutor(8) as threads:
        assert all(threads.map(read, range(0, 900_000, 997)))


@pytest.fixture
def stalled(start_pool):
    """A pool whose one node holds b"data" under "k", and is paused; and a client that knows where."""
    cluster = start_pool(nodes=1, replicas=1)
    with cluster.connect() as pool:
        pool.put("k", b"data")
        pool.read("k")
        cluster.pause("node:0")
        yield cluster, pool


def test_a_waiting_call_lets_other_threads_run_and_ends_on_close(stalled):
    _, pool = stalled
    requests = pool.counters()["requests"]
    with ThreadPoolExecutor(1) as threads:
        read = threads.submit(pool.read, "k", [(0, 4)], timeout=2 * PATIENCE)
        eventually(lambda: pool.counters()["requests"] > requests)
        assert not read.done()
        pool.close()
        assert isinstance(read.exception(PATIENCE), rangewell.Unavailable)
    with pytest.raises(ValueError, match="closed"):
        pool.stat("k")


def test_a_close_between_the_steps_of_a_call_is_unavailable_too(shared_pool, namespace):
    pool = shared_pool.connect(namespace)
    pool.put("k", b"data")

    def ranges():
        pool.close()
        yield (0, 4)

    with pytest.raises(rangewell.Unavailable):
        pool.read("k", ranges())


def test_a_close_between_the_steps_of_a_whole_read_is_no_bad_input(
    pool: rangewell.Pool, stored: bytes
) -> None:
    async def read_across_a_close() -> None:
        read = asyncio.ensure_future(rangewell.AsyncPool(pool).read("k", timeout=PATIENCE))
        await asyncio.sleep(0)
        pool.stat("k", timeout=PATIENCE)  # By now the read knows the size, but has had no turn to go on.
        pool.close()
        with pytest.raises(rangewell.Unavailable) as failure:
            await read
        assert failure.type is rangewell.Unavailable

    asyncio.run(read_across_a_close())


def test_asyncio(shared_pool, namespace):
    async def life_of_a_key(pool: rangewell.AsyncPool, key: str) -> None:
        data, steps = contents(100_000, key), []
        assert await pool.put(key, data, attributes=b"note", timeout=PATIENCE)
        assert await pool.read(key, on_progress=steps.append, timeout=PATIENCE) == data
        assert steps[-1] == (await pool.stat(key)).size
        read = rangewell.ObjectRead(key, [(7, 2)], bytearray(2))
        assert await pool.read_many([read], timeout=PATIENCE) == [data[7:9]]
        assert await pool.remove(key, timeout=PATIENCE)
        assert await pool.stat_many([key]) == [None]
        with pytest.raises(rangewell.Miss):
            await pool.read(key, [(0, 1)])

    async def main() -> None:
        async with await rangewell.connect_async(shared_pool.address, namespace) as pool:
            await asyncio.gather(*(life_of_a_key(pool, str(i)) for i in range(40)))
            assert (await pool.status(PATIENCE))["shards"] > 0

    asyncio.run(main())
    asyncio.run(main())


def test_cancelling_waits_until_the_buffer_is_the_callers_again(stalled):
    cluster, pool = stalled

    async def main() -> None:
        out = bytearray(4)
        borrowing = asyncio.create_task(
            rangewell.AsyncPool(pool).read("k", [(0, 4)], into=out, timeout=PATIENCE)
        )
        owning = asyncio.create_task(rangewell.AsyncPool(pool).read("k", [(0, 4)], timeout=PATIENCE))
        await asyncio.sleep(0)
        for _ in range(2):
            borrowing.cancel()
            owning.cancel()
            await asyncio.wait([owning])
            await asyncio.sleep(0)
        assert owning.cancelled()
        assert not borrowing.done()
        cluster.resume("node:0")
        await asyncio.wait([borrowing])
        assert borrowing.cancelled()
        assert out == b"data"

    asyncio.run(main())


def test_a_call_lets_go_of_its_buffers(pool, stored):
    out = np.empty(10, np.uint8)
    alive = weakref.ref(out)
    gc.disable()
    try:
        pool.read("k", [(0, 10)], into=out)
        pool.put("copy", out)
        del out
        assert alive() is None
    finally:
        gc.enable()


@pytest.mark.skipif(BUILD.name == "build-tsan", reason="TSan cannot follow threads started after a fork")
def test_use_across_a_fork_is_explained(shared_pool, namespace):
    script = """
import os, sys, rangewell
with rangewell.connect(*sys.argv[1:]) as pool:
    pool.put("k", b"data")
    if os.fork() == 0:
        try:
            pool.read("k")
        except rangewell.Error as error:
            print(error)
        with rangewell.connect(*sys.argv[1:]) as own:
            print("child", own.read("k"))
        sys.exit()
    assert os.wait()[1] == 0
    print("parent", pool.read("k"))
"""
    complaint, *reads = run_python(script, shared_pool.address, namespace).splitlines()
    assert "fork" in complaint
    assert reads == ["child b'data'", "parent b'data'"]


def test_the_interpreter_exits_cleanly_with_reads_in_flight(shared_pool, namespace, stored):
    script = """
import sys, threading, rangewell
pool = rangewell.connect(*sys.argv[1:])
def read_for_ever():
    while True:
        pool.read("k")
for _ in range(4):
    threading.Thread(target=read_for_ever, daemon=True).start()
while pool.counters()["reads"] < 50:
    pool.read("k")
"""
    run_python(script, shared_pool.address, namespace)


@pytest.mark.parametrize("text", ["", "{}", "[]"])
def test_a_damaged_description_of_the_local_pool_is_no_pool(tmp_path, monkeypatch, text):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    monkeypatch.delenv("RANGEWELL_POOL", raising=False)
    folder = tmp_path / f"rangewell-{os.getuid()}"
    folder.mkdir()
    (folder / "cluster.json").write_text(text)
    with pytest.raises(rangewell.Unavailable, match="no local pool"):
        rangewell.connect()

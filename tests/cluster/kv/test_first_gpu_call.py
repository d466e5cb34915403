"""The first call for a GPU pins a GiB, which takes longer than some timeouts."""

from pathlib import Path

from known.test_late_calls import ON_GPU, library
from local_pool import LocalPool, run_python

CALLS = """
import asyncio
held = ctypes.c_int.in_dll(driver, "pinning_held")

async def read_beside_the_loop(pool):
    reading = asyncio.create_task(rangewell.AsyncPool(pool).read("k", into=OnGpu(), timeout=60))
    await asyncio.sleep(0.1)
    assert held.value and not reading.done()
    held.value = 0
    await reading

with rangewell.connect(sys.argv[1], "first", timeout=60) as pool:
    pool.put("k", bytes(1 << 20), timeout=60)
    held.value = 1
    try:
        pool.read("k", into=OnGpu(), timeout=0.05)
    except rangewell.Timeout:
        print("timeout", held.value)
    asyncio.run(read_beside_the_loop(pool))
    print(OnGpu.array.any())
"""


def test_it_holds_up_neither_its_caller_nor_an_event_loop(shared_pool: LocalPool, tmp_path: Path) -> None:
    driver = library("busy_gpu.c", tmp_path / "libcuda.so.1")
    assert run_python(ON_GPU + CALLS, shared_pool.address, driver).split() == ["timeout", "1", "False"]

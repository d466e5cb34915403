"""Calls that end more than 50 ms past their deadlines."""

import subprocess
from pathlib import Path

from known.harm import GRACE, known_issue, promise
from local_pool import NATIVE_ENVIRONMENT, run_python, start_python

# Prints for how long a stat of a paused pool was overdue while another thread ran the line `{meanwhile}`.
STAT = """
import os, sys, threading, time, rangewell
pool = rangewell.connect(sys.argv[1], timeout=60)
print("connected", flush=True)
while not os.path.exists(sys.argv[2]):
    time.sleep(0.01)
span = []
def meanwhile():
    time.sleep(0.95)
    span.append(time.monotonic())
    {meanwhile}
    span.append(time.monotonic())
(thread := threading.Thread(target=meanwhile)).start()
deadline = time.monotonic() + 1
try:
    pool.stat("k", timeout=1)
except (rangewell.Timeout, rangewell.Unavailable):
    ended = time.monotonic()
thread.join()
print(min(ended, span[1]) - max(deadline, span[0]))
"""

# Sparse memory has the page tables of a large process, and takes next to nothing else.
GROW = """
import ctypes, mmap
memory = mmap.mmap(-1, 32 << 30, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | 0x4000)  # MAP_NORESERVE
memory.madvise(mmap.MADV_NOHUGEPAGE)
memory[0] = 1
memory.madvise(22)  # MADV_POPULATE_READ
libc = ctypes.CDLL(None)  # Unlike os.fork, it lets go of the interpreter.
"""


@known_issue(certain=False)
def test_a_call_ends_in_time_while_a_large_process_forks(start_pool, tmp_path):
    cluster = start_pool(nodes=1, replicas=1, metas=1)
    code = GROW + STAT.format(meanwhile="assert (libc.fork() or libc._exit(0)) > 0")
    with start_python(code, cluster.address, tmp_path / "paused") as client:
        assert client.stdout.readline() == "connected\n"
        cluster.pause("meta:0")
        (tmp_path / "paused").touch()
        late = float(client.stdout.readline())
        cluster.resume("meta:0")
    promise(late <= GRACE, f"it ended {late:.3f} s late")


@known_issue(certain=False)
def test_a_call_ends_in_time_in_a_process_that_gets_no_processor(start_pool, tmp_path):
    cluster = start_pool(nodes=1, replicas=1, metas=1)
    stall = "os.system(f'kill -STOP {os.getpid()}; sleep 0.5; kill -CONT {os.getpid()}')"
    with start_python(STAT.format(meanwhile=stall), cluster.address, tmp_path / "paused") as client:
        assert client.stdout.readline() == "connected\n"
        cluster.pause("meta:0")
        (tmp_path / "paused").touch()
        late = float(client.stdout.readline())
        cluster.resume("meta:0")
    promise(late <= GRACE, f"it ended {late:.3f} s late")


def library(source: str, path: Path) -> Path:
    command = [
        "cc",
        Path(__file__).with_name(source),
        "-shared",
        "-fPIC",
        f"-Wl,-soname,{path.name}",
        "-o",
        path,
    ]
    subprocess.run(command, check=True, env=NATIVE_ENVIRONMENT)
    return path


READ = """
import ctypes, mmap, sys, time, rangewell
hold, into = ctypes.CDLL(sys.argv[2]), mmap.mmap(-1, 1 << 20)
with rangewell.connect(sys.argv[1], "held", timeout=60) as pool:
    pool.put("k", bytes(1 << 20), timeout=60, replicas=3)
    pool.read("k", into=into, timeout=60)
    hold.SlowDown(ctypes.byref(ctypes.c_char.from_buffer(into, 1 << 19)))
    while not ctypes.c_int.in_dll(hold, "touched").value:  # On a stalled machine, no copy may begin in time.
        deadline = time.monotonic() + 2
        try:
            pool.read("k", [(0, 1 << 20)], into=into, timeout=2)
        except (rangewell.Timeout, rangewell.Unavailable):
            pass
    print(time.monotonic() - deadline)
"""


@known_issue()
def test_a_read_ends_in_time_though_its_thread_is_held_up_in_mid_copy(shared_pool, tmp_path):
    hold = library("slow_page.c", tmp_path / "hold.so")
    late = float(run_python(READ, shared_pool.address, hold, RANGEWELL_SHARED_MEMORY="1"))
    promise(late <= GRACE, f"it ended {late:.3f} s late")


ON_GPU = """
import ctypes, sys, time
driver = ctypes.CDLL(sys.argv[2])
import numpy as np, rangewell

class OnGpu:
    array = np.ones(1 << 20, np.uint8)
    def __dlpack_device__(self):
        return 2, 0
    def __dlpack__(self, **_):
        capsule, pointer_of = self.array.__dlpack__(), ctypes.pythonapi.PyCapsule_GetPointer
        pointer_of.restype, pointer_of.argtypes = ctypes.c_void_p, [ctypes.py_object, ctypes.c_char_p]
        ctypes.c_int.from_address(pointer_of(capsule, b"dltensor") + 8).value = 2
        return capsule
"""

LOAD = """
with rangewell.connect(sys.argv[1], "gpu", timeout=60) as pool:
    pool.put("k", bytes(1 << 20), timeout=60)
    pool.read("k", into=OnGpu(), timeout=60)
    assert not OnGpu.array.any()
    ctypes.c_int.in_dll(driver, "busy_seconds").value = 3
    while not ctypes.c_int.in_dll(driver, "waits").value:  # On a stalled machine, no copy may begin in time.
        deadline = time.monotonic() + 2
        try:
            pool.read("k", into=OnGpu(), timeout=2)
        except (rangewell.Timeout, rangewell.Unavailable):
            pass
    print(time.monotonic() - deadline)
"""


@known_issue()
def test_a_load_ends_in_time_though_its_copy_waits_on_the_gpu(shared_pool, tmp_path):
    driver = library("busy_gpu.c", tmp_path / "libcuda.so.1")
    late = float(run_python(ON_GPU + LOAD, shared_pool.address, driver))
    promise(late <= GRACE, f"it ended {late:.3f} s late")


PUT_MANY = """
import sys, time, rangewell
attributes, lates = bytes(256 << 10), []
for timeout in (0.3, 0.5):
    items = [(f"{timeout}-{i}", b"x", attributes) for i in range(12_000)]
    with rangewell.connect(sys.argv[1], timeout=60) as pool:
        deadline = time.monotonic() + timeout
        pool.put_many(items, timeout)
        lates.append(time.monotonic() - deadline)
print(max(lates))
"""


@known_issue(certain=False)
def test_a_put_many_with_gigabytes_of_attributes_ends_in_time(start_pool):
    cluster = start_pool(nodes=1, replicas=1, metas=1)
    late = float(run_python(PUT_MANY, cluster.address))
    promise(late <= GRACE, f"it ended {late:.3f} s late")

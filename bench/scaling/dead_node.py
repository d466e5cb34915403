"""What the death of its host's node costs a client that has mapped GIB (default 4) of it, in small pages."""

import ctypes
import mmap
import signal
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
from harness import report, running_pool

OBJECT = 64 << 20
PR_SET_THP_DISABLE = 41


def maps_slabs() -> bool:
    return Path("/proc/self/maps").read_text().count("rangewell-slab") > 1  # The other node has one.


def touch_new_memory() -> None:
    with mmap.mmap(-1, 1 << 16, mmap.MAP_PRIVATE) as memory:
        memory[0] = 1


def main() -> None:
    size = int(sys.argv[1]) << 30 if len(sys.argv) > 1 else 4 << 30
    ctypes.CDLL(None).prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0)  # The nodes inherit it.
    with running_pool(nodes=1, replicas=1, memory=size + OBJECT) as cluster, cluster.connect() as client:
        buffer = np.ones(OBJECT, np.uint8)
        for key in map(str, range(size // OBJECT)):
            client.put(key, buffer)
            client.read(key, into=buffer, timeout=30)
        cluster.add_node("node:1", memory=OBJECT)
        cluster.await_ready()
        client.put("survivor", bytes(1000), replicas=2)
        cluster.pause("node:0")  # So that reads have turned to the other node already.
        time.sleep(4)

        worst, stop = {}, threading.Event()

        def watch(name: str, work: Callable[[], object]) -> None:
            while not stop.wait(0.001):
                began = time.monotonic()
                work()
                worst[name] = max(worst.get(name, 0), (time.monotonic() - began) * 1000)

        def read() -> None:
            client.read("survivor", [(0, 1000)], timeout=60)

        threads = [
            threading.Thread(target=watch, args=each)
            for each in [("worst_read_ms", read), ("worst_mmap_and_fault_ms", touch_new_memory)]
        ]
        for thread in threads:
            thread.start()
        time.sleep(1)
        before, began = dict(worst), time.monotonic()
        cluster.send(signal.SIGKILL, "node:0")
        while maps_slabs():
            time.sleep(0.05)
        took = time.monotonic() - began
        time.sleep(1)
        stop.set()
        for thread in threads:
            thread.join()
        report(gib=size >> 30, **worst, worst_before_ms=max(before.values()), unmapped_after_s=took)


if __name__ == "__main__":
    main()

"""Mooncake as a plug-in for LMCache's benchmark, whose own adapter for it is not compiled into its wheel.

Run as a program, it holds one segment of Mooncake's memory:

    python mooncake_plugin.py MASTER BYTES
"""

import collections
import concurrent.futures
import ctypes
import itertools
import os
import signal
import sys

from mooncake.store import MooncakeDistributedStore


def join(master: str, segment_bytes: int) -> MooncakeDistributedStore:
    store = MooncakeDistributedStore()
    if status := store.setup("127.0.0.1", "P2PHANDSHAKE", segment_bytes, 16 << 20, "tcp", "", master):
        sys.exit(f"Mooncake's setup returned {status}")
    return store


class MooncakeConnector:
    """Moves a batch in one call, straight from or into LMCache's memory."""

    def __init__(self, master: str) -> None:
        self._store = join(master, 0)
        self._threads = concurrent.futures.ThreadPoolExecutor(4)
        self._numbers = itertools.count()
        self._completions = collections.deque()
        self._bell = os.eventfd(0)
        self._registered = set()

    def event_fd(self) -> int:
        return self._bell

    def submit_batch_exists(self, keys) -> int:
        return self._submit(lambda: [found == 1 for found in self._store.batch_is_exist(keys)])

    def submit_batch_get(self, keys, buffers) -> int:
        return self._submit(
            lambda: [size > 0 for size in self._store.batch_get_into(keys, *self._spans(buffers))]
        )

    def submit_batch_set(self, keys, buffers) -> int:
        return self._submit(
            lambda: [code == 0 for code in self._store.batch_put_from(keys, *self._spans(buffers))]
        )

    def drain_completions(self) -> list:
        os.eventfd_read(self._bell)
        return [self._completions.popleft() for _ in range(len(self._completions))]

    def close(self) -> None:
        self._threads.shutdown()

    def _spans(self, buffers) -> tuple[list[int], list[int]]:
        """The benchmark reuses its buffers, so they are registered in the round that warms up."""
        addresses = [ctypes.addressof(ctypes.c_char.from_buffer(buffer)) for buffer in buffers]
        for address, buffer in zip(addresses, buffers, strict=True):
            if address not in self._registered:
                self._registered.add(address)
                self._store.register_buffer(address, buffer.nbytes)
        return addresses, [buffer.nbytes for buffer in buffers]

    def _submit(self, work) -> int:
        number = next(self._numbers)

        def run() -> None:
            outcomes = work()
            self._completions.append((number, all(outcomes), "", outcomes))
            os.eventfd_write(self._bell, 1)

        self._threads.submit(run)
        return number


if __name__ == "__main__":
    segment = join(sys.argv[1], int(sys.argv[2]))
    print("\nmounted", flush=True)
    signal.pause()

"""A read that is under way keeps its object, though it closes connections and opens others."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import rangewell
from cluster.proxy import put_behind_proxy
from local_pool import PATIENCE, TRANSIENT, eventually

SIZE = 12 << 20


def slowly(data: bytes) -> bytes:
    """Holds up requests, and not the bytes of a put."""
    time.sleep(0.6 if len(data) < 1000 else 0)
    return data


def test_puts_evict_idle_objects_before_those_in_mid_read(start_pool) -> None:
    cluster = start_pool(nodes=1, replicas=1, metas=1, secure=True, share_memory=False)
    keys = [f"read{i}" for i in range(4)]

    def is_lost(reader: rangewell.Pool, key: str) -> bool:
        try:
            reader.read(key, timeout=PATIENCE)
        except rangewell.Error as error:
            return isinstance(error, rangewell.Miss)
        return False

    with contextlib.ExitStack() as stack:
        proxy = stack.enter_context(put_behind_proxy(cluster, "node:0"))
        pool, *readers = (stack.enter_context(cluster.connect()) for _ in range(1 + len(keys)))
        for key in keys:
            eventually(lambda key=key: [pool.put(key, bytes(SIZE), timeout=PATIENCE)], despite=TRANSIENT)
        proxy.up = slowly
        threads = stack.enter_context(ThreadPoolExecutor(len(keys)))
        reads = {
            reader: threads.submit(is_lost, reader, key) for reader, key in zip(readers, keys, strict=True)
        }
        eventually(lambda: all(each.counters()["bytes_received"] or reads[each].done() for each in readers))
        for i in range(8):
            with contextlib.suppress(*TRANSIENT):
                pool.put(f"new{i}", bytes(SIZE))
        proxy.up = None
        lost = sum(read.result() for read in reads.values())
    assert not lost, f"{lost} of {len(keys)} reads lost their objects"

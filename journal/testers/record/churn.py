"""Removes and puts unrecorded keys of a few shards. While a node is away each change logs a tombstone, so those logs overflow.

usage: churn.py ADDRESS FEW SHARDS STOP_FILE
"""

import os
import random
import sys
import threading
import time

import rangewell
from shards import aimed

RATE = 80  # Changes a second in each shard.
THREADS = 24


def work(pool, keys, stop):
    while not os.path.exists(stop):
        began, key = time.monotonic(), random.choice(keys)
        try:
            pool.remove(key, 0.3)
            pool.put(key, b"x", 0.3, replicas=3)
        except (rangewell.Error, ValueError):
            pass
        time.sleep(max(0, began + 2 * THREADS / RATE / int(sys.argv[2]) - time.monotonic()))


address, few, shards, stop = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), sys.argv[4]
pool = rangewell.connect(address, "z", threads=1, timeout=90)
keys = [aimed("z", f"churn{i}", few, shards) for i in range(24 * few)]
threads = [threading.Thread(target=work, args=(pool, keys[i::THREADS], stop)) for i in range(THREADS)]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()

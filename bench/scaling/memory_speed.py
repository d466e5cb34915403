"""How fast each GiB of a large allocation can be copied, with no Rangewell involved. See large_node.py."""

import sys
import time

import numpy as np

GIB = 1 << 30
STEP = 256 << 10  # As much as a socket or a reader takes at a time.


def gb_per_s(source: np.ndarray, into: np.ndarray) -> float:
    began = time.monotonic()
    for step in source.reshape(-1, STEP):
        into[:] = step
    return len(source) / 1e9 / (time.monotonic() - began)


memory, into = np.ones((int(sys.argv[1]), GIB), np.uint8), np.ones(STEP, np.uint8)
for _ in range(2):
    print(*(round(gb_per_s(one, into)) for one in memory))

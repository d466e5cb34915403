"""What `make demo` runs: a prefix read beside a whole-object read, on a pool of real processes."""

import json
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

import rangewell

KEY = "demo/conversation"
LAYERS = 80
LAYER_BYTES = 1_000_000
PREFIX_BYTES = LAYER_BYTES * 30 // 100
REPEATS = 5


def measure(pool: rangewell.Pool, name: str, ranges: rangewell.Strided, expected: np.ndarray) -> None:
    out = np.empty_like(expected, order="C")
    before = pool.counters()["bytes_received"]
    seconds = []
    for _ in range(REPEATS):
        out.fill(0)
        start = time.perf_counter()
        pool.read(KEY, ranges, into=out, timeout=30)
        seconds.append(time.perf_counter() - start)
        if not np.array_equal(out, expected):
            sys.exit(f"{name}: these are not the bytes that were stored")
    moved = (pool.counters()["bytes_received"] - before) / REPEATS
    print(
        f"  {name:<26}{len(ranges):>7}{out.nbytes / 1e6:>11.2f} MB{moved / 1e6:>11.2f} MB"
        f"{statistics.median(seconds) * 1e3:>9.1f} ms"
    )


def show(pool: rangewell.Pool) -> None:
    random = np.random.default_rng()
    layers = np.frombuffer(random.bytes(LAYERS * LAYER_BYTES), np.uint8).reshape(LAYERS, LAYER_BYTES)
    pool.put(KEY, layers)
    holders = " and ".join(pool.stat(KEY).holders)
    print(f"Stored an object of {LAYERS} layers, {layers.nbytes / 1e6:.0f} MB, on {holders}.\n")

    print(f"  {'read':<26}{'ranges':>7}{'wanted':>14}{'moved':>14}{'time':>12}")
    prefix = rangewell.strided(0, PREFIX_BYTES, LAYER_BYTES, LAYERS)
    measure(pool, "first 30% of every layer", prefix, layers[:, :PREFIX_BYTES])
    measure(pool, "whole object", rangewell.strided(0, layers.nbytes, 0, 1), layers)
    print(
        f"\nEvery byte was verified by its checksum, and equals what was stored. Times: median of {REPEATS}."
    )


def main(program: str) -> None:
    with tempfile.TemporaryDirectory(prefix="rangewell-demo-") as folder:
        print("\nStarting 3 nodes and 2 meta servers.", flush=True)
        try:
            up = [program, "up", "--nodes=3", "--metas=2", "--detach", "--dir", folder]
            subprocess.run(up, check=True, stdout=subprocess.DEVNULL)
            with rangewell.connect(json.loads(Path(folder, "cluster.json").read_text())["address"]) as pool:
                show(pool)
        finally:
            sys.stdout.flush()
            subprocess.run([program, "down", "--dir", folder], check=True)
    print(f"For a pool of your own, run: {program} up")


if __name__ == "__main__":
    main(sys.argv[1] if len(sys.argv) > 1 else "rangewell")

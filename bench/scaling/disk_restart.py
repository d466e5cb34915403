"""How long after SIGKILL a lone node serves what is on its disk, and how much of that it still has."""

import argparse
import os
import time

from harness import report, running_pool
from one_restart import NODE, metric

import rangewell
from local_pool import TRANSIENT, eventually


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--memory", type=int, default=1 << 30)
    parser.add_argument("--disk-size", default="8GiB", help="under $TMPDIR")
    parser.add_argument("--objects", type=int, default=42, help="a new disk takes 3/4 of its size unread")
    parser.add_argument("--bytes", type=int, default=150_000_000)
    options = parser.parse_args()
    data = os.urandom(options.bytes)
    batch = max(1, options.memory // 32 // options.bytes)
    settings = {"nodes": 1, "replicas": 1, "memory": options.memory, "disk-size": options.disk_size}
    with running_pool(**settings) as cluster, cluster.connect() as pool:
        for first in range(0, options.objects, batch):
            items = {str(key): data for key in range(first, min(first + batch, options.objects))}
            assert all(outcome is True for outcome in pool.put_many(items, timeout=60))
            due = (first + len(items)) * options.bytes - options.memory * 0.9  # No put waits for a drive.
            eventually(lambda due=due: metric(cluster, "disk_object_bytes") >= due)
        time.sleep(3)
        eventually(lambda: metric(cluster, "disk_unlabelled_replicas") == 0)
        saved = metric(cluster, "disk_replicas")
        for _ in range(3):
            began = time.monotonic()
            cluster.kill(NODE)
            cluster.restart(NODE)
            eventually(lambda: pool.read("0", [(0, 100)], timeout=0.05), despite=(*TRANSIENT, rangewell.Miss))
            report(saved=saved, found=metric(cluster, "disk_replicas"), away_s=time.monotonic() - began)
        keys = list(pool.keys())
        sample = keys[:: 1 + len(keys) // 2000]
        report(
            listed=len(keys),
            read=len(sample),
            right=sum(bytes(pool.read(key, timeout=60)) == data for key in sample),
        )


if __name__ == "__main__":
    main()

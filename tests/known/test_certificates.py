"""One server's certificate goes bad while it runs."""

import time

import rangewell
from cluster.secured import spoil_certificate
from known.harm import known_issue, promise
from local_pool import TRANSIENT


@known_issue(certain=False)  # A stall can move its shards.
def test_puts_get_round_a_meta_server_with_a_bad_certificate(start_pool) -> None:
    with spoil_certificate(start_pool(tls=True), "meta:0") as pool:
        keys, until = [f"k{i}" for i in range(40)], time.monotonic() + 8  # Twice the wait to forward.
        while keys and time.monotonic() < until:
            try:
                pool.put(keys[-1], b"x", timeout=1)
                keys.pop()
            except (rangewell.Denied, *TRANSIENT):
                time.sleep(0.1)
    promise(not keys, "its keys cannot be put")

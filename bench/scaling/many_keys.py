"""Whether every key of a pool with millions survives the death of one meta server, and then of all."""

import argparse
import time

from harness import memory_mb, pids, report, running_pool, total, workers

import rangewell
from local_pool import TRANSIENT

BATCH = 2000
CLIENTS = 6


def keys_of(batch: int) -> list[str]:
    return [f"{number:032}" for number in range(batch * BATCH, (batch + 1) * BATCH)]


def put(address: str, batches: range) -> None:
    with rangewell.connect(address, threads=1, timeout=60) as client:
        for batch in batches:
            left = keys_of(batch)
            while left:
                outcomes = client.put_many(dict.fromkeys(left, b""), timeout=60)
                left = [
                    key for key, outcome in zip(left, outcomes, strict=True) if not isinstance(outcome, bool)
                ]


def count_missing(address: str, batches: range) -> int:
    with rangewell.connect(address, threads=1, timeout=60) as client:
        return sum(client.stat_many(keys_of(batch), timeout=120).count(None) for batch in batches)


def await_serving(client: rangewell.Pool) -> None:
    while True:
        try:
            if client.status(timeout=10)["serving"]:
                return
        except TRANSIENT:
            pass
        time.sleep(0.5)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--objects", type=int, default=5_000_000)
    parser.add_argument("--metas", type=int, default=4)
    parser.add_argument("--ledger", default="etcd")
    options = parser.parse_args()
    shares = [range(first, options.objects // BATCH, CLIENTS) for first in range(CLIENTS)]
    # The objects are empty, so the nodes' memory is never touched. It only sets how many keys they may have.
    with (
        running_pool(nodes=8, metas=options.metas, memory="32GiB", ledger=options.ledger) as cluster,
        cluster.connect() as client,
        workers(CLIENTS) as pool,
    ):
        addresses = [cluster.address] * CLIENTS
        began = time.monotonic()
        list(pool.map(put, addresses, shares))
        used = [
            line for line in cluster.get("meta:0", "/metrics")[1].splitlines() if "ledger_used_share " in line
        ]
        report(
            objects=total(client, "metas", "objects"),
            fill_s=time.monotonic() - began,
            ledger_used_share=float(used[-1].split()[1]),
            **{f"all_{role}s_mb": round(memory_mb(pids(cluster, role))) for role in ("meta", "node", "etcd")},
        )
        for fault, victims in [("one", ["meta:0"]), ("all", cluster.names("meta")[1:])]:
            began = time.monotonic()
            cluster.kill(*victims)
            if fault == "all":
                cluster.restart(*cluster.names("meta"))
            await_serving(client)
            report(
                killed=fault,
                serving_s=time.monotonic() - began,
                missing=sum(pool.map(count_missing, addresses, shares)),
                repairs=total(client, "metas", "repairs"),
                replicas=total(client, "nodes", "replicas"),
            )


if __name__ == "__main__":
    main()

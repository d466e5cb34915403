"""Whether etcd's load and size stay level as puts into a full pool get faster. Prints a line for each step.

The defaults need 3 GB of memory.
"""

import argparse
import re
import time

from harness import (
    PAGE,
    cpu_seconds,
    fill,
    memory_mb,
    percentile_ms,
    pids,
    put_small,
    report,
    running_pool,
    total,
    workers,
)

NODES = 8

DATA = bytes(2 * PAGE)
"""With objects of one page, a node's allowance for keys runs out before its arena is full. Placement then
favours some nodes."""


def etcd_metric(cluster, name: str) -> float:
    return float(re.search(rf"^{name} (\S+)", cluster.get("etcd:0", "/metrics")[1], re.MULTILINE)[1])


def step(cluster, client, writers, count: int, name: str, rate: int, seconds: int) -> None:
    def totals() -> dict[str, float]:
        return {f"{role}_cores": cpu_seconds(pids(cluster, role)) for role in ("etcd", "meta", "node")} | {
            "evicted_replicas_per_s": total(client, "nodes", "evictions") + total(client, "nodes", "sheds"),
            "transactions_per_s": etcd_metric(cluster, "etcd_server_proposals_committed_total"),
        }

    before, began = totals(), time.monotonic()
    jobs = [
        writers.submit(
            put_small, cluster.address, f"{name}/{i}", rate * seconds // count, rate / count, data=DATA
        )
        for i in range(count)
    ]
    waits = [wait for job in jobs for wait in job.result()[0]]
    failures = sum(job.result()[1] for job in jobs)
    took = time.monotonic() - began
    report(
        step=name,
        offered=rate,
        puts_per_s=round((len(waits) - failures) / took),
        failures=failures,
        p50_ms=percentile_ms(waits, 50),
        p99_ms=percentile_ms(waits, 99),
        objects=total(client, "metas", "objects"),
        replicas=total(client, "nodes", "replicas"),
        etcd_keys=int(etcd_metric(cluster, "etcd_debugging_mvcc_keys_total")),
        file_mb=round(etcd_metric(cluster, "etcd_mvcc_db_total_size_in_bytes") / 1e6),
        in_use_mb=round(etcd_metric(cluster, "etcd_mvcc_db_total_size_in_use_in_bytes") / 1e6),
        compactions=int(
            etcd_metric(cluster, "etcd_debugging_mvcc_db_compaction_total_duration_milliseconds_count")
        ),
        etcd_member_mb=round(memory_mb(pids(cluster, "etcd")) / 3),
        all_metas_mb=round(memory_mb(pids(cluster, "meta"))),
        **{field: round((value - before[field]) / took, 2) for field, value in totals().items()},
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rates", type=int, nargs="+", default=[100, 2500], help="puts a second")
    parser.add_argument("--steps", type=int, default=1, help="at each rate")
    parser.add_argument("--seconds", type=int, default=20, help="of a step")
    parser.add_argument("--objects", type=int, default=100_000, help="that fill the pool")
    parser.add_argument("--metas", type=int, default=16)
    parser.add_argument(
        "--writers", type=int, default=1, help="processes; each makes up to 5,000 puts a second"
    )
    options = parser.parse_args()
    memory = options.objects * 2 * len(DATA) // NODES
    with (
        running_pool(
            nodes=NODES, metas=options.metas, memory=memory, ledger="etcd", insecure=True
        ) as cluster,
        cluster.connect() as client,
        workers(options.writers) as writers,
    ):
        fill(cluster, "old", options.objects, data=DATA)
        for number, rate in enumerate(rate for rate in options.rates for _ in range(options.steps)):
            step(cluster, client, writers, options.writers, str(number + 1), rate, options.seconds)


if __name__ == "__main__":
    main()

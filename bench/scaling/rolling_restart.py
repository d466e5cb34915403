"""How long puts and removes wait while servers are stopped cleanly and started again, one at a time.

Puts arrive at a steady rate throughout. Each phase restarts one kind of server, so that its figures show what
that kind costs: `none`, `metas`, `nodes` (stopped without a drain), `both` or `killed-metas`.
"""

import argparse
import asyncio
import itertools
import os
import random
import time

import harness

import rangewell
from local_pool import PATIENCE, TRANSIENT, LocalPool

SETTLE = 1.5
"""Seconds between one server serving again and the next being stopped."""


def put_steadily(address: str, prefix: str, rate: float, size: int, seconds: float):
    """Returns when each put was due, how long it took from then, and whether it succeeded."""

    async def run() -> list[tuple[float, float, bool]]:
        outcomes = []

        async def put(key: str, due: float) -> None:
            try:
                stored = await client.put(key, os.urandom(size), timeout=10)
            except TRANSIENT:
                stored = False
            outcomes.append((due, time.monotonic() - due, stored))

        async with await rangewell.connect_async(address, threads=2, timeout=PATIENCE) as client:
            tasks, due = [], time.monotonic()
            end = due + seconds
            while (due := due + random.expovariate(rate)) < end:
                await asyncio.sleep(due - time.monotonic())
                tasks.append(asyncio.create_task(put(f"{prefix}/{len(tasks)}", due)))
            await asyncio.gather(*tasks)
        return outcomes

    return asyncio.run(run())


def slowest_remove(pool: rangewell.Pool, keys: list[str]) -> float:
    waits = []
    for key in keys:
        began = time.monotonic()
        pool.remove(key, timeout=PATIENCE)
        waits.append(time.monotonic() - began)
    return max(waits)


def restart_in_turn(cluster: LocalPool, phase: str, until: float) -> int:
    nodes, metas = cluster.names("node"), cluster.names("meta")
    both = [name for pair in zip(nodes, itertools.cycle(metas)) for name in pair]
    names = {"nodes": nodes, "both": both}.get(phase, metas)
    restarts = 0
    while phase != "none" and time.monotonic() < until:
        name = names[restarts % len(names)]
        cluster.kill(name) if phase == "killed-metas" else cluster.terminate(name)
        cluster.restart(name)
        cluster.await_page(name, "/healthz")
        cluster.await_ready()
        restarts += 1
        time.sleep(SETTLE)
    return restarts


def measure(cluster: LocalPool, phase: str, options: argparse.Namespace) -> None:
    with harness.workers(options.writers) as workers, cluster.connect() as pool:
        list(workers.map(time.sleep, [0.2] * options.writers))  # They take a while to start.
        doomed = [f"{phase}/doomed/{number}" for number in range(16 if options.removes else 0)]
        for key in doomed:
            pool.put(key, b"x")
        rate = options.rate / options.writers
        jobs = [
            workers.submit(
                put_steadily, cluster.address, f"{phase}/{writer}", rate, options.size, options.seconds
            )
            for writer in range(options.writers)
        ]
        time.sleep(0.5)
        restarts = restart_in_turn(cluster, phase, until=time.monotonic() + options.seconds - SETTLE)
        removes = {"slowest_remove_s": slowest_remove(pool, doomed)} if doomed else {}
        outcomes = [outcome for job in jobs for outcome in job.result()]
    waits = [wait for _, wait, _ in outcomes]
    harness.report(
        phase=phase,
        restarts=restarts,
        puts=len(outcomes),
        failed=sum(not stored for _, _, stored in outcomes),
        p50_ms=harness.percentile_ms(waits, 50),
        p99_ms=harness.percentile_ms(waits, 99),
        max_ms=harness.percentile_ms(waits, 100),
        **removes,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("phases", nargs="*", default=["none", "metas", "nodes"])
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--metas", type=int, default=3)
    parser.add_argument("--ledger", default="etcd")
    parser.add_argument("--writers", type=int, default=4)
    parser.add_argument("--rate", type=float, default=500, help="puts a second, in all")
    parser.add_argument("--size", type=int, default=200_000)
    parser.add_argument("--seconds", type=float, default=8, help="of each phase")
    # Adds a figure, and gains nothing else. It is off because it lengthens the run. Turn it on to check
    # journal/removing-after-a-takeover.md.
    parser.add_argument("--removes", action="store_true", help="time removes after the last restart")
    options = parser.parse_args()
    shape = {"nodes": options.nodes, "metas": options.metas, "ledger": options.ledger, "memory": "512MiB"}
    with harness.running_pool(**shape) as cluster:
        for phase in options.phases:
            measure(cluster, phase, options)


if __name__ == "__main__":
    main()

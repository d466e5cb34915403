"""Counts the lookups that hundreds of clients make when they start, renew their caches or fail over."""

import argparse
import asyncio
import time

from harness import SMALL, cpu_seconds, percentile_ms, pids, report, running_pool, workers

import rangewell
from local_pool import TRANSIENT

PROCESSES = 4
KEYS = 8
STORMS = {  # Name: (the keys that each client reads, each this many times a second, for so many seconds).
    "cold start": (KEYS, 1, 4),
    "renewals": (KEYS, 1, 21),  # Every placement was cached in the same second.
    "failover": (KEYS, 1, 15),  # A meta server dies at 8 s, amid the renewals.
    "hot key": (1, 10, 12),
}


def read_together(address: str, clients: int, storm: str, start: float):
    """Returns the waits, the failures, the lookups of each second, and when the last client connected."""
    keys, rate, seconds = STORMS[storm]
    waits, lookups, connected, failures = [], [0] * seconds, [], 0

    async def read(client: rangewell.AsyncPool, key: int, due: float) -> None:
        nonlocal failures
        try:
            assert await client.read(str(key), [(0, 100)]) == SMALL[:100]
        except TRANSIENT:
            failures += 1
        if due >= start + 2:  # Earlier ones wait for their client to connect.
            waits.append(time.monotonic() - due)

    async def serve(number: int) -> rangewell.AsyncPool:
        client = await rangewell.connect_async(address, threads=1, timeout=30)
        connected.append(time.monotonic() - start)
        counted = 0
        for turn in range(rate * seconds):
            due = start + (0 if turn == 0 else (turn + number / clients) / rate)
            await asyncio.sleep(due - time.monotonic())
            await asyncio.gather(*(read(client, key, due) for key in range(keys)))
            made = client.counters()["lookups"]
            lookups[int(due - start)] += made - counted
            counted = made
        return client

    async def run() -> None:
        await asyncio.sleep(start - time.monotonic())
        for client in await asyncio.gather(*map(serve, range(clients))):
            await client.close()

    asyncio.run(run())
    return waits, failures, lookups, max(connected)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clients", type=int, default=600)
    clients = parser.parse_args().clients
    with (
        running_pool(nodes=8, metas=16, ledger="etcd") as cluster,
        cluster.connect() as client,
        workers(PROCESSES) as readers,
    ):
        for key in range(KEYS):
            client.put(str(key), SMALL)

        def owner_of_first_key() -> str:
            before = {meta["address"]: meta["lookups"] for meta in client.status()["metas"]}
            for _ in range(100):
                client.stat("0")
            asked = max(client.status()["metas"], key=lambda meta: meta["lookups"] - before[meta["address"]])
            return cluster.name_at(asked["address"])

        for storm, (keys, rate, seconds) in STORMS.items():
            owner, start = owner_of_first_key(), time.monotonic() + 3
            jobs = [
                readers.submit(read_together, cluster.address, clients // PROCESSES, storm, start)
                for _ in range(PROCESSES)
            ]
            time.sleep(start - time.monotonic())
            before = {pid: cpu_seconds([pid]) for pid in pids(cluster, "meta")}
            if storm == "failover":
                time.sleep(8)
                cluster.kill(owner)
                del cluster.processes[owner]
            results = [job.result() for job in jobs]
            waits = [wait for result in results for wait in result[0]]
            lookups = [sum(counts) for counts in zip(*(result[2] for result in results), strict=True)]
            report(
                storm=storm,
                all_connected_s=max(result[3] for result in results),
                reads=clients * keys * rate * seconds,
                failures=sum(result[1] for result in results),
                p50_ms=percentile_ms(waits, 50),
                p99_ms=percentile_ms(waits, 99),
                slowest_ms=percentile_ms(waits, 100),
                lookups_per_client_and_key=sum(lookups) / clients / keys,
                busiest_meta_cores=max(cpu_seconds([pid]) - before[pid] for pid in pids(cluster, "meta"))
                / seconds,
                lookups_by_second=lookups,
            )


if __name__ == "__main__":
    main()

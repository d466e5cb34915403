"""How soon a pool of many small objects takes puts again, after all its meta servers die and after one."""

import argparse
import asyncio
import time

from harness import PAGE, SMALL, fill, memory_mb, pids, report, running_pool, total

import rangewell
from local_pool import TRANSIENT, eventually

NODES = 16
PROBES = 2000  # Enough keys to fall in every one of the 256 shards, nine times out of ten.


async def put_everywhere(client: rangewell.AsyncPool, prefix: str) -> None:
    async def put(key: str) -> None:
        while True:
            try:
                await client.put(key, SMALL)
                return
            except TRANSIENT:
                await asyncio.sleep(0.05)

    await asyncio.gather(*(put(f"{prefix}/{number}") for number in range(PROBES)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--objects", type=int, default=400_000)
    parser.add_argument("--metas", type=int, default=16)
    options = parser.parse_args()
    memory = (options.objects + 50_000) * 3 * PAGE // NODES
    with (
        running_pool(nodes=NODES, metas=options.metas, memory=memory, ledger="etcd") as cluster,
        cluster.connect() as client,
    ):
        fill(cluster, "old", options.objects, writers=4)
        report(
            objects=total(client, "metas", "objects"), all_metas_mb=round(memory_mb(pids(cluster, "meta")))
        )
        sample = [f"old/{number % 4}/{number // 4}" for number in range(0, options.objects, 97)]
        for fault, victims in [("none", []), ("all", cluster.names("meta")), ("one", ["meta:0"])]:
            time.sleep(5)  # For the shards to be spread over the servers again.
            began = time.monotonic()
            cluster.kill(*victims)
            if fault == "all":
                cluster.restart(*victims)
            asyncio.run(put_everywhere(rangewell.AsyncPool(client), fault))
            took = time.monotonic() - began
            eventually(lambda: client.status()["serving"], despite=TRANSIENT)
            serving = time.monotonic() - began
            missing = client.stat_many(sample, timeout=60).count(None)
            report(killed=fault, puts_done_s=took, serving_s=serving, sampled=len(sample), missing=missing)


if __name__ == "__main__":
    main()

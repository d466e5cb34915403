"""In a sound pool without disks, one tenant's removes of one absent key get the others' removes refused.

SECURITY.md does not defend against load on the ledger, so this is a cost of logging every remove. No node is away.
Trigger: 4,096 shards and the default quota, and over about 400 removes a second in one shard. --default has 256 shards, and needs 6,400.
Cause: src/meta/index/retirements.cc. Every remove logs a tombstone, even of a key whose latest tombstone is in the log's head.
  The base stays 11 s behind, so Tombstones::full refuses once a shard's room is filled in that time.
--control: the same removes are spread over all shards.
"""

import asyncio
import collections
import itertools
import threading

from common import *
from shards import aimed

SHARDS = 256 if has("default") else 4096


async def remove_much(address):
    async def loop(pool):
        while not stop.is_set():
            try:
                counts[await pool.remove(f"k{next(numbers)}" if CONTROL else aimed("noisy", "k", 1, SHARDS), 2)] += 1
            except rangewell.Error as error:
                counts[type(error).__name__] += 1
                await asyncio.sleep(0.01)
            await asyncio.sleep(0 if has("default") else 0.02)

    pool = await rangewell.connect_async(address, "noisy", timeout=30)
    await asyncio.gather(*(loop(pool) for _ in range(400 if has("default") else 32)))


with Lab(nodes=3, metas=2, shards=SHARDS, memory="64MiB") as lab:
    pool, stop, counts, numbers = rangewell.connect(lab.address, "quiet", timeout=30), threading.Event(), collections.Counter(), itertools.count()
    keys = [aimed("quiet", f"user{i}/k", 1, SHARDS) for i in range(15)]
    time.sleep(12)
    need(pool.put_many(dict.fromkeys(keys, b"x"), 30) == [True] * len(keys), "the puts failed")
    (thread := threading.Thread(target=asyncio.run, args=(remove_much(lab.address),), daemon=True)).start()
    began, refused, changed = now(), [], 0
    time.sleep(10)
    for i, key in enumerate(keys):
        got = outcome(pool.clear, prefix=f"user{i}/", timeout=10) if i % 3 == 0 else outcome(pool.remove, key, 5)
        if isinstance(got, rangewell.Busy):
            refused.append(("a clear" if i % 3 == 0 else "a remove", str(got)))
            changed += i % 3 != 0 and isinstance(outcome(pool.stat, key), rangewell.Miss)
        time.sleep(1.3)
    rate = counts[False] / (now() - began)
    stop.set()
    thread.join()
    say(f"the noisy tenant's removes: {dict(counts)}, or {rate:.0f} a second")
    finish(refused, f"{len(refused)} of the other's {len(keys)} calls were busy, and {changed} of those took effect. {set(refused)}")

"""Another tenant, whose calls are not recorded, reads and puts as fast as it can until it is killed. usage: flood.py ADDRESS"""

import asyncio
import os
import random
import sys

import rangewell

os.environ["RANGEWELL_SHARED_MEMORY"] = "0"


async def work(pool):
    while True:
        keys = [f"k{random.randrange(3000)}" for _ in range(200)]
        try:
            x = random.random()
            await (pool.put_many(dict.fromkeys(keys, b"x" * 500), 1, ttl=1) if x < 0.3 else pool.stat_each(keys, 1) if x < 0.6 else
                   pool.put("large", bytes(1 << 20), 1) if x < 0.62 else pool.read("large", timeout=0.5))
        except rangewell.Error:
            await asyncio.sleep(0.001)


async def main():
    pool = await rangewell.connect_async(sys.argv[1], "f", timeout=30)
    await asyncio.gather(*(work(pool) for _ in range(100)))


asyncio.run(main())

"""Saves as the connectors do, and erasures, while servers are killed, paused and restarted. Checks the record.

Harm: a key is there of a prompt that arrived before an erasure which returned, a load that began after one
gives such state, or a load gives wrong bytes. With --control there are no faults, and every save whose salt
was not erased must also succeed. It passes the connectors' `_arrived`, so a find here is only a lead.
"""

import collections
import itertools
import logging
import threading

import numpy as np
from lab import *

import rangewell

logging.disable(logging.WARNING)
BLOCK, TOKENS = 4, 64
GROUPS = [
    kv.Group(kv.Layout("model", "bfloat16", 2, 128, BLOCK, packing="full"), BLOCK),
    kv.Group(kv.Layout("model", "bfloat16", 2, 128, BLOCK, packing="window"), BLOCK, reach=8),
]


def case(lab):
    cluster = lab.start_pool(metas=3, disk_size="64MiB")
    done, numbers, counts, harms, erased = threading.Event(), itertools.count(), collections.Counter(), [], []

    def user():
        pool = cluster.connect()
        cache = kv.HybridCache(pool, GROUPS)
        while not done.is_set():
            salt, arrived = f"user-{next(numbers)}", time.time()
            prompt = kv.Prompt.from_tokens(tokens(TOKENS), BLOCK, tenant=salt)
            data = np.random.randint(0, 256, (2, 2, TOKENS, 128), np.uint8)
            data[..., 1::2] = 0x3F

            def save(upto):
                try:
                    cache.save(prompt, [kv.Tensors(list(each)) for each in data], [upto], timeout=3, _arrived=arrived)
                    counts["saved"] += 1
                except rangewell.Error as error:
                    counts[type(error).__name__] += 1
                    return error

            def load():
                into = np.zeros_like(data)
                good = cache.load(cache.match(prompt), [kv.Tensors(list(each)) for each in into])
                if not np.array_equal(into[0, :, :good], data[0, :, :good]):
                    harms.append(f"wrong bytes for {salt}")
                return good

            if save(random.choice([4, 8, 32])) and CONTROL:
                harms.append(f"{salt} was not saved")
            hit = bool(load())
            counts["hits"] += hit
            if CONTROL and not hit:
                harms.append(f"{salt} missed")
            late = threading.Timer(random.choice([0, 0.002, 0.01, 0.05, 0.3]), save, [TOKENS])
            late.start()
            try:
                lab.pool.clear(prefix=kv.key_prefix(salt), timeout=15)
                erased.append(salt)
                if load():
                    harms.append(f"{salt} was loaded")
            except rangewell.Error:
                counts["failed erasures"] += 1
            late.join()
        pool.close()

    time.sleep(2)
    users = [threading.Thread(target=user) for _ in range(8)]
    [each.start() for each in users]
    end = time.monotonic() + 70
    while time.monotonic() < end:
        time.sleep(3)
        name, seconds = random.choice(cluster.names("meta") * 2 + cluster.names("node")), random.choice([0.5, 2, 6])
        if CONTROL:
            continue
        if random.random() < 0.5:
            cluster.pause(name), time.sleep(seconds), cluster.resume(name)
        else:
            random.choice([cluster.kill, cluster.terminate])(name), time.sleep(seconds), cluster.restart(name)
        counts["faults"] += 1
    done.set(), [each.join() for each in users], cluster.await_ready(), time.sleep(3)
    folders = {key.partition("/")[0] + "/" for key in lab.pool.keys(timeout=30)}
    harms += [f"{salt} has state" for salt in erased if kv.key_prefix(salt) in folders]
    return harms, f"{len(erased)} erasures, {dict(counts)}, {harms[:10]}"


run(case)

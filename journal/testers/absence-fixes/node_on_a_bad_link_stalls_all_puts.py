"""One node with disks that comes back on a link that loses large packets stalls every put and miss of the pool, 3 s in each 4.

Promise: failures.md: a node that cannot send its inventory holds up changes until 11 s after its third break, and misses for a minute.
Trigger: a node with disks dies together with the meta servers, so no index knows its run. It starts again behind a wrong MTU.
Cause: src/meta/index/catalog.cc, SilentAt. The earlier run "may hold any key", and is awaited whenever its successor is up and
  has yet to report. That has no limit: Count exempts a stuck node, but not the run before it.
--control: the node has no disks. --sound-link: its link is sound. --long: it runs for ten minutes.
"""

import itertools
import random

from common import *

with Lab(nodes=5, metas=2, shards=256, memory="64MiB", disk="" if CONTROL else "32MiB", drives=1) as lab:
    pool = rangewell.connect(lab.address, "a", timeout=30)
    need(pool.put_many({f"old{i}": b"x" for i in range(100)}, 30) == [True] * 100, "the puts failed")
    for name in ["node0", *lab.metas]:
        lab.stop(name)
    if not has("sound-link"):
        lab.change("narrow", lab.between(["node0"]), +1)
    for name in [*lab.metas, "node0"]:
        lab.start(name)
    began, numbers, puts, stats = now(), itertools.count(), [], []
    time.sleep(80)
    while now() < began + (600 if has("long") else 110):
        puts.append(outcome(pool.put, f"new{next(numbers)}", b"x", 0.5) is True)
        time.sleep(random.uniform(0, 0.2))
        stats.append(isinstance(outcome(pool.stat, f"never{next(numbers)}", 0.25), rangewell.Miss))
        time.sleep(max(0, random.uniform(0.6, 1) - 0.75 * (not puts[-1])))
        if len(puts) % 50 == 0:
            say(f"of the last 50: {sum(puts[-50:])} puts, {sum(stats[-50:])} misses")
    finish(sum(puts) < 0.75 * len(puts), f"from 80 s after the start, {sum(puts)} of {len(puts)} puts of new keys succeeded in 0.5 s, "
           f"and {sum(stats)} of as many stats of absent keys were misses in 0.25 s. serving: {pool.status(5)['serving']}")

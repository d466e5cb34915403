"""Shrinks a node, and restarts it with kept memory: with the new size, or with --start=SIZE. --secure gives it a secret.

Promise: a restart keeps a node's objects and pins (K1, P3). With --control it is not shrunk.
"""

from common import *

SIZES = [300, 5000, 70_000, 900_000]


def case(lab):
    lab.start_metas(replicas=1, secure="--secure" in sys.argv)
    lab.start_custodian()
    node = lab.node("128MiB" if CONTROL else "1GiB", overcommit=True, **({"share_memory": True} if "--secure" in sys.argv else {}))
    lab.ready()
    pools = [lab.connect(f"n{i}") for i in range(3)]
    sets = [(pool, fill(pool, f"s{size}-", 25, size), size) for size in SIZES for pool in pools]
    for pool, keys, _ in sets:
        need(tally(pool.pin(keys[:5], 600)) == {"True": 5}, "a pin failed")
    say(pools[0].resize(node.address, 128 * MiB, timeout=30))
    check = lambda: sum((collections.Counter(read_all(*each)) + collections.Counter(pins=pinned(each[0], each[1])) for each in sets), collections.Counter())
    say(before := check())
    node.stop()
    node.start(memory=option("start", "128MiB"))
    lab.ready()
    time.sleep(2)
    after = check()
    say([line for line in node.log().splitlines() if "kept" in line.lower()])
    return after != before, f"before {dict(before)}, after {dict(after)}"


main(case)

"""A put ends pins though it would fit beside them, on a node whose small objects have borrowed slabs for their records.

Promise: a pin ends early only for a put that cannot fit beside the pins, or with over 3/4 of the node pinned (G20).
Trigger: two namespaces pin 24 MiB each of a node of 128 MiB, a third puts 80,000 small objects, and then one of 20 MiB (--put=MIB).
With --control the third's objects have 100 KB.
Cause: Arena::PagesWithinReach leaves lent slabs out, though evicting the small objects repays them. So GiveUpForPut evicts all that is
not pinned, and then calls BreakOne.
"""

from common import *


def case(lab):
    lab.start_metas(replicas=1)
    node = lab.node("128MiB")
    lab.ready()
    pins = [(pool, fill(pool, "p", 24, MiB)) for pool in map(lab.connect, "ab")]
    for pool, keys in pins:
        need(tally(pool.pin(keys, 3600)) == {"True": 24}, "a pin failed")
    pool = lab.connect("c")
    others = fill(pool, "k", 1000, 100_000) if CONTROL else fill(pool, "k" * 900, 80_000, 10)
    before = len(others) - len(missing(pool, others))
    need(sum(pinned(*each) for each in pins) == 48, "pins ended before the put")
    for _ in range(3):
        try:
            say("put:", pool.put("large", bytes(int(option("put", 20)) * MiB), timeout=10))
            break
        except rangewell.Error as error:
            say("put:", repr(error))
            time.sleep(3)
    left, gone = sum(pinned(*each) for each in pins), sum(len(missing(*each)) for each in pins)
    return left < 48, (f"{left} of 48 pins are left, and {gone} pinned objects are gone (broken_pins_total {node.metric('broken_pins_total')}). "
                       f"{len(others) - len(missing(pool, others))} of {before} others are left")


main(case)

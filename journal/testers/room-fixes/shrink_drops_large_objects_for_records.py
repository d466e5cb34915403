"""A shrink drops far more large objects than the records of small ones need, and ends with the memory empty.

Promise: a shrink does only as much as it needs (R1).
Trigger: a lone node of 1 GiB has 300 objects of 1 MiB, and then 47,000 small ones. It is shrunk to 256 MiB.
With --attributes there are 290 with 200 KB of attributes in their place. With --control there are only 10,000 small ones.
Cause: Resizer::CutAllowance turns the allowance's excess into the same share of all published pages, and EvictToShrink takes that many
from the oldest replicas, whatever their records come to.
"""

from common import *


def case(lab):
    secure = "--secure" in sys.argv
    lab.start_metas(replicas=1, secure=secure)
    node = lab.node("1GiB", overcommit=True, share_memory=secure or None)
    lab.ready()
    pool = lab.connect("a")
    large = fill(pool, "large", 300, MiB)
    other = lab.connect("b")
    if "--attributes" in sys.argv and not CONTROL:
        small = [f"k{i}" for i in range(290)]
        for key in small:
            put(other, key, 10, attributes=bytes(200_000))
    else:
        small = fill(other, "k" * 900, 10_000 if CONTROL else 47_000, 10)
    need(not missing(pool, large) and not missing(other, small), "objects were evicted before the shrink")
    say(pool.resize(node.address, 256 * MiB, timeout=60))
    left, others = 300 - len(missing(pool, large)), len(small) - len(missing(other, small))
    time.sleep(5.5)
    fill(pool, "later", 40, MiB)
    return left < 190, (f"{left} MiB of large objects and {others} of {len(small)} small ones are left in 256 MiB. "
                        f"After 40 MiB more: {300 - len(missing(pool, large))} and {len(small) - len(missing(other, small))}")


main(case)

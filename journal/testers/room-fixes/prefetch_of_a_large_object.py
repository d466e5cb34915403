"""Prefetches (or --pin) a large object from a drive with plenty of room, into a node that is full of small ones.

Promise: a prefetch is busy only without room, or over a quarter of the node (P5). A pin evicts only if the drives have no room.
With --control the other objects have 1 MiB. --small=KIB, --large=MIB and --drives=N change the sizes.
"""

from common import *

SMALL, LARGE = (MiB if CONTROL else int(option("small", 8)) * KiB), int(option("large", 56)) * MiB


def case(lab):
    lab.start_metas(replicas=1)
    drives = int(option("drives", 1))
    node = lab.node("256MiB", **sound_disks(lab, f"{1024 // drives}MiB", drives))
    lab.ready()
    pool = lab.connect()
    large = fill(pool, "large", 2, LARGE)
    small = fill(pool, "small", 280 * MiB // SMALL, SMALL)
    time.sleep(2)
    need(on_disk(pool, large) == large, "the large objects are not on the drive")
    before, outcomes = len(missing(pool, small)), []
    for key in large[:1] if "--pin" in sys.argv else large:
        began = time.monotonic()
        outcomes += pool.pin([key], 600) if "--pin" in sys.argv else pool.prefetch([key])
        say(key, repr(outcomes[-1]), f"after {time.monotonic() - began:.2f} s")
    lost = len(missing(pool, small)) - before
    return lost > 0 or tally(outcomes).keys() != {"True"}, f"{tally(outcomes)}, and {lost} others were lost ({before} before)"


main(case)

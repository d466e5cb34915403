"""A node that is full of small objects is shrunk to a quarter, and drops every one. A new node of that size holds half of them.

Promise: a shrink does only as much as it needs (R1). With --control the node has that size from the start.
--large adds 20 objects of 256 KiB that were put last, and --pin pins those.
Cause: the records have borrowed slabs that come to the new size or more. Arena::Cuts counts lent slabs as fixed, so it cuts all the
others to nothing. Loans are repaid only by SettleLoans, after a trim of the heap, and no step of a shrink waits for that.
"""

from common import *


def case(lab):
    lab.start_metas(replicas=1)
    node = lab.node("32MiB" if CONTROL else "128MiB")
    lab.ready()
    pool = lab.connect()
    keys = fill(pool, "k" * 900, 80_000, 10)
    large = fill(pool, "large", 20 * ("--large" in sys.argv or "--pin" in sys.argv), 256 * KiB)
    if "--pin" in sys.argv:
        need(tally(pool.pin(large, 600)) == {"True": 20}, "a pin failed")
    before = len(keys) - len(missing(pool, keys))
    resize = lab.command("resize", node.address, "32MiB", "--timeout", 40)
    say(resize.stdout, resize.stderr)
    left = len(keys) - len(missing(pool, keys))
    return resize.returncode != 0 or left < 20_000, (
        f"exit {resize.returncode}, {left} of {before} small objects and {len(large) - len(missing(pool, large))} of {len(large)} large ones are left")


main(case)

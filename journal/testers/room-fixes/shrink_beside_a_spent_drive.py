"""Shrinks a lone node whose drive has spent its budget for writes, with mixed sizes. It must end, and keep its new size nearly full.

With --control the budget is never reached.
"""

from common import *


def case(lab):
    lab.start_metas(replicas=1)
    node = lab.node("256MiB", **sound_disks(lab, "128MiB") | ({} if CONTROL else dict(disk_writes_per_day=1)))
    lab.ready()
    pool, sets = lab.connect(), []
    for turn in range(5):
        sets += [(fill(pool, f"{turn}-{size}-", count, size), size) for count, size in [(1, 40 * MiB), (100, 500_000), (2000, 2000)]]
    left = lambda: sum((len(keys) - len(missing(pool, keys))) * size for keys, size in sets) // MiB
    before, began = left(), time.monotonic()
    resize = lab.command("resize", node.address, "128MiB", "--timeout", 40)
    after = left()
    return resize.returncode != 0 or after < 85, f"exit {resize.returncode} after {time.monotonic() - began:.1f} s, {after} of {before} MiB left {resize.stderr}"


main(case)

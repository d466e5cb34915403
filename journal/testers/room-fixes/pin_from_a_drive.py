"""Pins a quarter of a node's memory from its drive, in a full node, and counts the other objects that this costs.

Promise: a pin's fetch evicts only if the drives have no room (P1). --disk=MIB, --drives=N, --size=KIB, --namespaces=N, --secure, --prefetch.
With --control nothing is pinned.
"""

from common import *

SIZE, SPACES, DRIVES = int(option("size", 256)) * KiB, int(option("namespaces", 1)), int(option("drives", 1))


def case(lab):
    secure = "--secure" in sys.argv
    lab.start_metas(replicas=1, secure=secure)
    lab.node("128MiB", share_memory=secure or None, **sound_disks(lab, f"{int(option('disk', 512)) // DRIVES}MiB", DRIVES))
    lab.ready()
    pool = lab.connect("n0")
    keys = fill(pool, "k", 30 * MiB // SIZE, SIZE)
    others = [(each, []) for each in (lab.connect(f"n{i}") for i in range(SPACES))]
    for turn in range(5):
        for each, theirs in others:
            theirs += fill(each, f"{turn}-", 40 * MiB // SIZE // SPACES, SIZE)
    time.sleep(1)
    gone = lambda: sum(len(missing(*each)) for each in others) + len(missing(pool, keys))
    need(gone() == 0, "objects were evicted before the pins")
    were, began = len(on_disk(pool, keys)), time.monotonic()
    need(were, "nothing is on a drive")
    outcomes = tally([] if CONTROL else pool.prefetch(keys) if "--prefetch" in sys.argv else pool.pin(keys, 600))
    return gone() > 0 or bool(set(outcomes) - {"True"}), f"{were} were on a drive: {outcomes} in {time.monotonic() - began:.1f} s, and {gone()} objects are gone"


main(case)

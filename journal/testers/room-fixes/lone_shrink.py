"""Shrinks a pool's only node, and counts what it drops and how full it ends. Then it puts a little, and counts again.

--first=MIB, --to=MIB, --data=MIB, --size=BYTES, --key=BYTES, --namespaces=N, --secure, --disk, --pins=N (of each namespace), --view.
Promise: a shrink ends, and drops only what has nowhere to go (R1, G23). With --control it is resized to its own size.
"""

from common import *

FIRST, TO, DATA, SIZE, SPACES, PINS, KEY = (int(option(*each)) for each in [
    ("first", 512), ("to", 128), ("data", 100), ("size", 100_000), ("namespaces", 1), ("pins", 0), ("key", 1)])
SECURE = "--secure" in sys.argv


def case(lab):
    lab.start_metas(replicas=1, secure=SECURE)
    node = lab.node(f"{FIRST}MiB", overcommit=True, share_memory=SECURE or None, **(sound_disks(lab, "512MiB") if "--disk" in sys.argv else {}))
    lab.ready()
    pools = [lab.connect(f"n{i}") for i in range(SPACES)]
    sets = [(pool, []) for pool in pools]
    for turn in range(4):
        for pool, keys in sets:
            keys += fill(pool, "k" * KEY + f"{turn}-", DATA * MiB // (SIZE + KEY) // SPACES // 4, SIZE)
    pins = [(pool, random.Random(1).sample(keys, PINS)) for pool, keys in sets] if PINS else []
    taken = sum(outcome is True for pool, keys in pins for outcome in pool.pin(keys, 600))
    views = [pools[0].view(sets[0][1][-1], [(0, SIZE)])] if "--view" in sys.argv else []
    left = lambda: sum(len(keys) - len(missing(pool, keys)) for pool, keys in sets)
    before, began = left(), time.monotonic()
    try:
        report = pools[0].resize(node.address, (FIRST if CONTROL else TO) * MiB, timeout=40)
    except rangewell.Error as error:
        return True, f"{error!r}, {left()} of {before} left"
    took, after = time.monotonic() - began, left()
    time.sleep(5.5)
    puts = tally(each for pool in pools + [lab.connect("new")] for each in pool.put_many({"later": bytes(100_000)}))
    last, still = left(), sum(pinned(*each) for each in pins)
    too_few = after < before and after * (SIZE + KEY + 400) < TO * MiB * 0.75
    return too_few or still < taken or set(puts) != {"True"}, (
        f"{took:.1f} s, {after} of {before} left ({after * SIZE // MiB} MiB), evicted {report['evicted']}; then puts {puts}, {last} left, {still} of {taken} pins")


main(case)

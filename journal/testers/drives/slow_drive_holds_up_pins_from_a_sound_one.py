"""One prefetch from a slow drive, long after it has timed out, keeps pins from the node's sound drive from succeeding.

Promise: a slow disk costs the reads that it cannot keep up with. A pin fetches from disk first.
Trigger: one of two drives takes 3 s for a read, and one prefetch of its objects times out after a second. With --control there is no such prefetch.
Cause: Disk::FetchNext has one queue for all of a node's drives, and takes nothing off it when a caller gives up.
"""

from lab import *

SIZE = 256 * KiB


def case(lab):
    lab.start_metas(replicas=1)
    slow, sound = lab.drive(), lab.drive()
    lab.node("64MiB", **lab.disks("256MiB", slow, sound))
    lab.ready()
    pool = lab.connect()
    keys = fill(pool, "k", 500, SIZE)[:200]
    time.sleep(2)
    image = slow.image.read_bytes()[: 64 * MiB]
    on_slow = [key for key in keys if data(key, 64) in image]
    on_sound = [key for key in keys if key not in on_slow]
    need(len(on_slow) >= 32 and len(on_sound) >= 32, "the objects are not on both drives")
    slow.fault(read=3)
    if not CONTROL:
        say(tally(pool.prefetch(on_slow[:32], timeout=1)))
    time.sleep(10)
    began = time.monotonic()
    outcomes = tally(pool.pin(on_sound[:5], 600, timeout=30))
    return outcomes != {"True": 5}, f"pins gave {outcomes} after {time.monotonic() - began:.1f} s, and reads {read_all(pool, on_sound[:5], SIZE, 1)}"


main(case)

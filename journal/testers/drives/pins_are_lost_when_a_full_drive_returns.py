"""Pinned objects that come back from a late drive lose their pins, within the budget, and are evicted.

Promise: "A holder that ... comes back from a disk is given the pin within seconds of its return, if its budget allows".
Trigger: a node crashes, and its full drive cannot be opened for about 10 s, in which puts fill its memory.
With --control the drive is there at once.
Cause: PinMender sends the pin as a client's. Pinning::PinFor ends it if Disk::Fetch finds no room, and the mender takes BUSY for final.
"""

from lab import *

SIZE, PINS = 256 * KiB, 56


def case(lab):
    lab.start_metas(replicas=1)
    drive = lab.drive()
    node = lab.node("64MiB", **lab.disks("256MiB", drive))
    lab.ready()
    pool = lab.connect()
    fill(pool, "old", 500, SIZE)
    keys = fill(pool, "k", PINS, SIZE)
    fill(pool, "newer", 300, SIZE)
    time.sleep(2)
    until(lambda: tally(pool.pin(keys, 3600, timeout=20)) == {"True": PINS}, "the pins were refused", 30)
    fill(pool, "newest", 350, SIZE)
    time.sleep(3)
    node.stop(signal.SIGKILL)
    if not CONTROL:
        drive.fault(open="EIO")
    node.start()
    node.ready()
    time.sleep(3)
    fill(pool, "meanwhile", 300, SIZE)
    time.sleep(5)
    drive.fault()
    until(lambda: not missing(pool, keys), "the objects did not come back")
    time.sleep(15)
    where = pool.explain_many(keys)
    say(collections.Counter((each.pinned_for > 0, *each.tiers.values()) for each in where))
    fill(pool, "later", 1500, SIZE)
    gone = missing(pool, keys)
    return bool(gone), f"{sum(each.pinned_for > 0 for each in where)} of {PINS} are pinned 15 s after their return, and puts then evict {len(gone)}"


main(case)

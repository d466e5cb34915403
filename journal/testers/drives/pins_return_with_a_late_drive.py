"""A pinned object that comes back from a late drive must get its pin again.

Promise: "A holder that was away during the call, or comes back from a disk, is given the pin within seconds of its return".
Trigger: the holder crashes, and its drive is late: --fault=missing (the default; it is not mounted at the first start) or
--fault=open (its file fails to open for a while). With --control the drive is there at once.
"""

from lab import *

SIZE = 256 * KiB


def case(lab):
    lab.start_metas(replicas=1)
    drive = lab.drive()
    node = lab.node("64MiB", skip_missing_disks=True, **lab.disks("128MiB", drive))
    lab.ready()
    pool = lab.connect()
    keys = fill(pool, "k", 400, SIZE)[:10]
    time.sleep(2)
    need(tally(pool.pin(keys, 3600, timeout=20)) == {"True": 10}, "the pins were refused")
    time.sleep(2)
    node.stop(signal.SIGKILL)
    fault = None if CONTROL else option("fault", "missing")
    if fault == "open":
        drive.fault(open="EIO")
    node.start(disk=lab.dir / "not-mounted" if fault == "missing" else drive.folder)
    time.sleep(float(option("late", 15)))
    drive.fault()
    if fault == "missing":
        node.stop()
        node.start(disk=drive.folder)
    until(lambda: not missing(pool, keys), "the objects did not come back")
    time.sleep(10)
    pinned = sum(each.pinned_for > 0 for each in pool.explain_many(keys))
    fill(pool, "later", 1200, SIZE)
    gone = missing(pool, keys)
    return bool(gone), f"{pinned} of 10 are pinned 10 s after their return, and puts then evict {len(gone)}"


main(case)

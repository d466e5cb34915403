"""A clean restart with kept memory loses objects that a silent drive holds: those saved since its last label.

Promise: a stalled drive costs "time, but no object", and its objects are "kept, but not served". After SIGTERM a node has its objects.
Trigger: a drive fails while puts go on. Once it is held, the node is restarted with a custodian, and the drive is sound again.
With --control the drive is sound again without a restart. With --early the restart comes before the drive is held.
Cause: the custodian carries a label that the drive could not take, but DiskLog::LabelToKeep gives none for a drive that is
away. DiskLabels::Held has the listings, and they end with the process.
"""

from lab import *

SIZE = 256 * KiB


def case(lab):
    lab.start_metas(replicas=1)
    lab.start_custodian()
    drive = lab.drive()
    node = lab.node("64MiB", **lab.disks("512MiB", drive))
    lab.ready()
    pool = lab.connect()
    keys = fill(pool, "k", 400, SIZE)
    time.sleep(3)
    while node.metric("disk_unlabelled_replicas") < 60:
        keys += fill(pool, f"later{len(keys)}/", 8, SIZE)
        need(len(keys) < 1500, "labels come too soon")
    drive.fault(read="EIO", write="EIO")
    time.sleep(0.3)
    say("unlabelled:", node.metric("disk_unlabelled_replicas"))
    keys = sorted(set(keys) - set(missing(pool, keys)))
    if "--early" not in sys.argv:
        read_all(pool, ["k0"], SIZE, 0.5)
        until(lambda: node.metric("disk_held_drives"), "the drive is not held")
    if not CONTROL:
        need(node.stop() == 0, "the node did not stop cleanly")
    drive.fault()
    if not CONTROL:
        node.start()
    lab.ready()
    time.sleep(5)
    seen = read_all(pool, keys, SIZE)
    return seen != {"ok": len(keys)}, f"of {len(keys)} objects: {seen}"


main(case)

"""One failed write has a shrink drop objects seconds later, though the drive has room and works again.

Promise: a shrink uses other nodes' room and its own drives' before it drops, and waits for a target that has fallen silent.
Trigger: a drive fails writes until one label has failed, and the shrink begins 2 s after it is sound again. The drive is the
other node's, or with --own the shrinking node's. With --control there is no fault. With --drain a drain takes the shrink's place.
Cause: the drive rests for 10 s, and offers no room meanwhile. A drain waits that long (kDriveRestsFor in drain_operation.cc).
Moves::CopyAway and Resizer::EvictToShrink do not.
"""

from lab import *

SIZE, COUNT = 256 * KiB, 400


def case(lab):
    lab.start_metas(replicas=1)
    drive, own = lab.drive(), "--own" in sys.argv
    flags = lab.disks("1GiB", drive)
    a = lab.node("128MiB", **flags if own else {})
    lab.ready()
    pool = lab.connect()
    keys = fill(pool, "k", COUNT, SIZE)
    keeper = a if own else lab.node("32MiB", **flags)
    lab.ready()
    time.sleep(3)
    if not CONTROL:
        drive.fault(write="EIO")
        until(lambda: "cannot write to" in keeper.log(), "no write has failed")
        drive.fault()
    time.sleep(2)
    result = lab.command(*(["drain", a.address] if "--drain" in sys.argv else ["resize", a.address, "48MiB"]), "--timeout", 60)
    say("exit", result.returncode, result.stdout, result.stderr[-200:])
    seen = read_all(pool, keys, SIZE)
    return seen != {"ok": COUNT}, f"{seen}, with {keeper.metric('disk_replicas')} replicas on a drive of 1 GiB"


main(case)

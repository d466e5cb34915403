"""A node whose drive is full, read-only or silent cannot be shrunk: the resize waits until its timeout for saves that never come.

Promise: a shrink drops what has nowhere to go, and a full or read-only disk costs only "what cannot be saved".
Trigger: --fault=full (the default), hung (writes hang) or dead (all transfers fail, so it is held), and some puts after that.
With --control the drive is sound. With --prefetch, prefetches take the shrink's place: they time out, and never say busy.
Cause: Resizer::EvictToShrink waits while DiskTier::MoreWillBeSaved. That is true whenever a replica waits for a drive or is
being saved, whether or not any drive works.
"""

from lab import *

SIZE = 256 * KiB
FAULTS = {"full": dict(write="ENOSPC"), "hung": dict(write="stall"), "dead": dict(read="EIO", write="EIO")}


def case(lab):
    lab.start_metas(replicas=1)
    drive = lab.drive()
    node = lab.node("128MiB", **lab.disks("512MiB", drive))
    lab.ready()
    pool = lab.connect()
    keys = fill(pool, "k", 600, SIZE)
    time.sleep(2)
    if not CONTROL:
        drive.fault(**FAULTS[option("fault", "full")])
    read_all(pool, keys[:1], SIZE, 1)
    fill(pool, "later", 100, SIZE)
    time.sleep(12)
    say("held drives:", node.metric("disk_held_drives"), "unwritable:", node.metric("disk_unwritable_drives"))
    if "--prefetch" in sys.argv:
        outcomes = tally(pool.prefetch([key], timeout=3)[0] for key in keys[1:6])
        return "Timeout" in outcomes, f"prefetches gave {outcomes}"
    began = time.monotonic()
    resize = lab.command("resize", node.address, "64MiB", "--timeout", 40)
    return resize.returncode != 0, f"exit {resize.returncode} after {time.monotonic() - began:.1f} s: {resize.stdout} {resize.stderr}"


main(case)

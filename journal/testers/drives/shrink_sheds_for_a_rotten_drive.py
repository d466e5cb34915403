"""A shrink gives up sound replicas on the word of a node whose drive is known to be rotten, though its own drive is empty.

Promise: a damaged replica is read elsewhere and rebuilt, and a rotten disk's objects "are repaired if they have other replicas".
Trigger: one of two holders has an object only on a drive that has just been reported damaged. The other is shrunk.
With --failing, that drive fails all reads in place of rotting. With --control, puts take the memory in place of the shrink.
Cause: a put's shedding asks SpareOffers::WillKeep, which refuses for a drive that is not sound. A resize asks with a RollCall,
which AnswerGetManifest answers from the record in memory.
"""

from lab import *

SIZE, COUNT = 256 * KiB, 400


def case(lab):
    lab.start_metas()
    sound, rotten = lab.drive(), lab.drive()
    a = lab.node("128MiB", **lab.disks("512MiB", sound))
    b = lab.node("32MiB", **lab.disks("512MiB", rotten))
    lab.ready()
    pool = lab.connect()
    keys = fill(pool, "k", COUNT, SIZE, replicas=2)
    time.sleep(2)
    tiers = {key: each.tiers for key, each in zip(keys, pool.explain_many(keys))}
    say(collections.Counter((each.get(a.address), each.get(b.address)) for each in tiers.values()))
    exposed = [key for key in keys if tiers[key] == {a.address: "memory", b.address: "disk"}]
    need(len(exposed) > 100, "too few objects are in one node's memory and on the other's drive")

    rotten.fault(read="EIO") if "--failing" in sys.argv else rotten.rot(SIZE // 2)
    pool.prefetch(exposed[:1], timeout=0.5)
    until(lambda: "is damaged on" in b.log() or "cannot read from" in b.log(), "the node has not noticed", 5)
    say(b.log().splitlines()[-1])
    if CONTROL:
        fill(pool, "new", 100, SIZE)
    else:
        say(lab.command("resize", a.address, "48MiB", "--timeout", 60).stdout)
    say("on the sound drive:", a.metric("disk_replicas"), "replicas")
    first = read_all(pool, exposed, SIZE, 0.3)
    time.sleep(12)
    seen = read_all(pool, exposed, SIZE)
    return seen != {"ok": len(exposed)}, f"of {len(exposed)} objects that had a sound replica: {first}, and 12 s later {seen}"


main(case)

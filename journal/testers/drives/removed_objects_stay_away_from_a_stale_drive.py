"""A drive that took no label while its objects were moved, removed and replaced must revive none of them.

--fault=full|hung|dead, --leave=drain|resize|forget and --stop=TERM|INT|KILL choose the case. With --control the drive is sound.
"""

from lab import *

SIZE = 128 * KiB
FAULTS = {"full": dict(write="ENOSPC"), "hung": dict(write="stall"), "dead": dict(read="EIO", write="EIO")}


def case(lab):
    lab.start_metas(replicas=1)
    lab.start_custodian()
    drive, leave = lab.drive(), option("leave", "drain")
    a = lab.node("32MiB", **lab.disks("128MiB", drive))
    lab.ready()
    pool = lab.connect()
    keys = fill(pool, "k", 400, SIZE)
    time.sleep(2)
    pool.prefetch(keys[:40], timeout=5)
    lab.node("128MiB")
    lab.ready()
    time.sleep(2)
    if not CONTROL:
        drive.fault(**FAULTS[option("fault", "full")])
    read_all(pool, keys[50:51], SIZE, 0.5)
    words = ["resize", a.address, "20MiB"] if leave == "resize" else ["drain", a.address]
    say(words[0], "exits", lab.command(*words, "--timeout", 13).returncode)
    if leave == "forget":
        say("forget exits", lab.command("forget", "absent", "--yes").returncode)
    for key in keys[::2]:
        pool.remove(key, timeout=30)
    time.sleep(20)
    if option("fault", "") == "hung":  # The kernel keeps a process until its writes have ended.
        threading.Timer(12, drive.fault).start()
    a.stop(getattr(signal, "SIG" + option("stop", "TERM")))
    for key in keys[1::2]:
        pool.remove(key, timeout=30)
    for key in keys[::3]:
        need(pool.put(key, b"new", timeout=30), "a put of a removed key said false")
    time.sleep(15)
    for meta in lab.metas:
        meta.stop(signal.SIGKILL)
        meta.start()
    drive.fault()
    a.start()
    old, end = set(), time.monotonic() + 20
    while time.monotonic() < end:
        old |= {key for key, outcome in zip(keys, pool.explain_many(keys, timeout=3)) if getattr(outcome, "size", 0) == SIZE}
        time.sleep(0.5)
    lab.ready()
    seen = read_all(pool, keys, SIZE)
    return bool(old) or "ok" in seen, f"{len(old)} old versions were listed, and {seen.get('ok', 0)} read. {re.findall(r'found [0-9]+', a.log())}"


main(case)

"""A resize must not destroy replicas that await an operator's order.

A node is away while the pool is recovered, and returns with unproved replicas in kept memory, or with --drive only on its drive.
It is shrunk, and then ordered to keep them. With --control it is not shrunk.
"""

from lab import *

SIZE, COUNT = 256 * KiB, 400


def case(lab):
    lab.start_metas(replicas=1)
    lab.start_custodian()
    on_drive = "--drive" in sys.argv
    a = lab.node("64MiB" if on_drive else "128MiB", **lab.disks("512MiB", lab.drive()) if on_drive else {})
    lab.ready()
    keys = fill(lab.connect(), "k", COUNT, SIZE)
    lab.node("64MiB")
    lab.ready()
    time.sleep(3)
    if on_drive:
        keys = [key for key, each in zip(keys, lab.connect().explain_many(keys)) if "disk" in each.tiers.values()]
    a.stop(signal.SIGKILL if on_drive else signal.SIGTERM)
    lab.connect().remove(keys.pop(), timeout=30)
    for meta in lab.metas:
        meta.stop(signal.SIGKILL)
    for path in lab.dir.glob("ledger.db*"):
        path.unlink()
    for meta in lab.metas:
        meta.start()
    time.sleep(3)
    recover = lambda *words: lab.command("recover", "--ledger", lab.ledger, "--yes", *words)
    need((result := recover("--leases-only", "--drop-unproved")).returncode == 0, result.stderr)
    a.start()
    until(lambda: any(node["unproved"] for node in lab.connect().status()["nodes"]), "the node is not unproved")
    if on_drive:
        fill(lab.connect(), "new", 400, SIZE)
    if not CONTROL:
        result = lab.command("resize", a.address, "32MiB", "--timeout", 20)
        say("exit", result.returncode, result.stdout, result.stderr)
    need((result := recover("--keep-unproved")).returncode == 0, result.stderr)
    lab.ready()
    time.sleep(5)
    seen = read_all(lab.connect(), keys, SIZE)
    return seen != {"ok": len(keys)}, seen


main(case)

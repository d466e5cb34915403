"""Moves the ledger by the manual while quotas keep changing, and then gives one meta server and fresh nodes the old one.

    moves_retire_the_old_ledger.py empty|copy|etcd|respelt

The pool must keep its objects and never halt for a quota, and the server on the old ledger must halt. With `respelt` etcd is wiped, and
`recover` is given its members in another order, so that it takes the new ledger for an old one. With --control no quota changes.
"""

import threading

from lab import *

FORM = sys.argv[1]


def case(lab):
    if FORM in ("etcd", "respelt"):
        start(lab.etcd(1 if FORM == "etcd" else 3))
    lab.pool(3, 3, custodian=True)
    expected, old, ended = fill(pool := lab.connect(), 100), lab.ledger, threading.Event()
    lab.cleanups.append(ended.set)

    def change_quotas():
        while not CONTROL and not ended.wait(0.2):
            lab.run("quota", "other", f"{random.randrange(10, 99)}MB", "--timeout", 2)

    threading.Thread(target=change_quotas).start()
    for meta in lab.metas:
        meta.send(signal.SIGSTOP if FORM == "etcd" else signal.SIGCONT), time.sleep(2), meta.send(signal.SIGCONT)
    if lab.status()["halted"]:
        return True, "a sound pool has halted"
    if FORM == "respelt":
        kill(lab.etcds), time.sleep(1)
        for member in lab.etcds:
            shutil.rmtree(member.data)
        start(lab.etcds)
        lab.ledger = "etcd:" + ",".join(member.listen for member in lab.etcds[::-1])
    else:
        stop(lab.metas)
        lab.ledger = f"sqlite:{lab.dir}/moved/ledger.db"
        shutil.copytree(f"{lab.dir}/ledger", f"{lab.dir}/moved") if FORM == "copy" else os.mkdir(f"{lab.dir}/moved")
        start(meta.set("--ledger", lab.ledger) for meta in lab.metas)
    lab.halted()
    if lab.recover().returncode:
        return True, "recover failed"
    remove(pool, expected, list(expected)[:20])
    ended.set()
    counts, said = tally(pool, expected), "halted"
    if FORM != "respelt":
        kill(lab.metas + lab.nodes)
        start([lab.metas[0].set("--ledger", old), *lab.nodes])
        time.sleep(8)
        said = get(lab.metas[0].http, "/readyz")[1][:110]
    return counts != {"right": 100} or "halted" not in said, f"reads: {counts}; the old ledger's server: {said}"


main(case)

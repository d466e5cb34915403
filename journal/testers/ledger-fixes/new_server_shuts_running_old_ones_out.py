"""One upgraded meta server that waits beside running old ones upgrades the ledger under them, for good, and the pool stops.

Promise: "A new meta server starts while an old one runs: it writes nothing, and the old ones serve on" (docs/upgrading.md).
One of three meta servers is upgraded, as a Helm rollout does before it stalls. Then one of these happens:

    full      etcd has its NOSPACE alarm, since another user has filled it. That user's keys are deleted 20 s later
    locked    the SQLite file is write-locked for 15 s, as by a process that is paused in a write
    recover   the SQLite file is lost, and the operator runs the old program's `recover`, as the new program advises
    replace   the operator runs the old program's `init --replace`, as the new program advises
    wait      nothing

With --control that server is only stopped. It needs OLD_RANGEWELL.

Cause: EarlierServers::HaveStopped takes a map with no members, or 11 s of reads with no write, for proof that the old servers have stopped.
"""

import sqlite3

from lab import *

FORM = sys.argv[1]


def case(lab):
    if FORM == "full":
        start(lab.etcd(1, flags=["--quota-backend-bytes=33554432"]))
    old_pool(lab, custodian=True)
    expected = fill(pool := lab.connect(), 100)
    new = lab.metas[2]
    new.stop()
    if not CONTROL:
        upgraded(new).start()
    time.sleep(15)
    if tally(pool, expected) != {"right": 100} or pool.put("before", b"x") is not True:
        raise NotReached("the old servers do not serve")
    say("the new server:", get(new.http, "/readyz"))
    if FORM == "full":
        ctl = lambda *words, data=b"": subprocess.run(["etcdctl", "--endpoints", lab.etcds[0].listen, *words], input=data, env=ENV, capture_output=True)
        for i in range(100):
            if ctl("put", f"other/{i}", data=b"x" * 1_000_000).returncode:
                break
        say(ctl("alarm", "list").stdout)
        time.sleep(20)
        revision = json.loads(ctl("del", "--prefix", "other/", "-w", "json").stdout)["header"]["revision"]
        ctl("compact", "--physical", str(revision)), ctl("defrag"), ctl("alarm", "disarm")
    elif FORM == "locked":
        (file := sqlite3.connect(lab.ledger.removeprefix("sqlite:"), timeout=10, isolation_level=None)).execute("BEGIN IMMEDIATE")
        time.sleep(15)
        file.execute("ROLLBACK")
    elif FORM == "recover":
        lab.wipe_sqlite()
        time.sleep(6)
        lab.program = PROGRAM
        lab.recover()
        lab.program = OLD
        lab.recover("--timeout", 30)
    elif FORM == "replace":
        lab.run("init", "--replace", "--ledger", lab.ledger, show=True)
        expected = {}
    time.sleep(30)
    counts, put = tally(pool, expected), outcome(lambda: pool.put("after", b"x", timeout=10))
    for meta in lab.metas:
        say(meta.name, get(meta.http, "/readyz"))
    say("the operator upgrades all servers")
    stop(lab.nodes), stop(lab.metas)
    lab.program = PROGRAM
    start(map(upgraded, lab.metas + lab.nodes))
    time.sleep(25)
    lab.run("status", show=True)
    after = tally(lab.connect(), expected)
    return put is not True or bool({*counts, *after} - {"right"}), f"30 s later a put gives {put}, and reads {counts}; once all are upgraded: {after}"


main(case)

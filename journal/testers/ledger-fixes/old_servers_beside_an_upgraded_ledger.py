"""Two meta servers and one node of eight are upgraded, and the last old meta server is paused for 15 s, so the ledger is upgraded.

That server then wakes, beside seven old nodes. If it is of af5ea743, it serves what the new ones have removed.
Promises: G5 and G7, and docs/upgrading.md: it "stays out". Misses meanwhile are printed, and not judged.
Cause: src/meta/views/migration.cc makes a first view without servers, so no change waits for one that renews leases by polls.
With --control it is not paused. --etcd uses etcd. It needs OLD_RANGEWELL, of either release.
"""

from lab import *


def case(lab):
    if "--etcd" in sys.argv:
        start(lab.etcd(1))
    old_pool(lab, nodes=8, custodian=True, memory="16MiB")
    expected = fill(reader := lab.connect(), 100)
    for server in lab.metas[:2] + lab.nodes[:1]:
        server.stop(), upgraded(server).start()
    time.sleep(15)
    if not CONTROL:
        lab.metas[2].send(signal.SIGSTOP), time.sleep(15), lab.metas[2].send(signal.SIGCONT)
    time.sleep(5)
    keys, removed, wrong = iter(expected), {}, 0
    for _ in range(8):
        writer, key = lab.connect(), next(keys)
        answer = outcome(lambda: writer.remove(key, timeout=4))
        if isinstance(answer, bool):
            removed[key] = None
        rest = dict(list(expected.items())[50:])
        dead, old, new = tally(reader, removed, 0.3), tally(reader, rest, 0.3), tally(writer, rest, 0.3)
        say(f"a remove: {answer}; the removed: {dead}; others, to the first client: {old}; to a new one: {new}")
        wrong += dead.get("dead version", 0)
        time.sleep(2)
    for meta in lab.metas:
        say(meta.name, get(meta.http, "/readyz"))
    stop(lab.nodes), stop(lab.metas)
    lab.program = PROGRAM
    start(map(upgraded, lab.metas + lab.nodes))
    lab.serving()
    after = tally(lab.connect(), rest | removed, 15)
    return wrong > 0 or set(after) != {"right"}, f"{wrong} reads of removed objects; once all are upgraded: {after}"


main(case)

"""All of etcd's hosts reboot, and etcd starts before its volumes are mounted. Then it is given them, and restarted.

Promise: "If the pool's own ledger still exists, as with [...] a volume that is not mounted, give it to the servers. They go on by
themselves, and nothing is lost" (docs/recovery.md).

The members are restarted one at a time, each once the last is healthy, or with --together all at once. With --elections the
ledger has first had some elections. With --two only two volumes
are late. With --control none is. A folder's rename stands for the mount.
"""

from lab import *


def healthy(member, limit=20):
    try:
        return wait(lambda: '"true"' in get(member.http, "/health")[1], "health", limit)
    except NotReached:
        return False


def case(lab):
    members = lab.etcd()
    start(members)
    lab.pool(metas=2, nodes=3, init=["--shards", 16], custodian=True)
    expected = fill(pool := lab.connect(), 200)
    remove(pool, expected, list(expected)[:20])
    for member in members if "--elections" in sys.argv else []:
        member.stop()
        healthy(member.start())
    time.sleep(10)

    late = [] if CONTROL else members[:2] if "--two" in sys.argv else members
    kill(members + lab.metas)
    time.sleep(0.5)
    for member in members:
        os.remove(member.note)
    for member in late:
        os.rename(member.data, member.data + ".volume")
    start(members + lab.metas)
    time.sleep(20)
    say("before the volumes:", lab.status().get("advice"), [healthy(member, 1) for member in members])

    def mount(member):
        shutil.rmtree(member.data, ignore_errors=True)
        os.rename(member.data + ".volume", member.data)

    if "--together" in sys.argv:
        stop(late)
        list(map(mount, late))
        start(late)
    else:
        for member in late:
            member.stop()
            mount(member)
            say(member.name, "has its volume; healthy:", healthy(member.start()), "running:", [each.running() for each in members])
    for _ in range(4):  # As a supervisor would.
        time.sleep(8)
        dead = [member for member in members if not member.running()]
        say("etcd members that have exited:", [member.name for member in dead])
        start(dead)
    try:
        put = pool.put("new", b"x", timeout=20)
    except rangewell.Error as error:
        put = error
    reads, status = tally(lab.connect(), expected), lab.status()
    if put is not True:
        lab.run("status", show=True)
        lab.recover()
        say("after that:", tally(lab.connect(), expected))
    return put is not True or reads != {"right": 200} or bool(dead), f"a put: {put}; reads: {reads}; halted: {status.get('halted')}; {len(dead)} members exit"


main(case)

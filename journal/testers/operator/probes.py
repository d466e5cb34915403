"""Short cases, each by the manual. Usage: probes.py CASE. --control leaves each one's trigger out."""

from lab import *


def racks(lab):
    """A running pool is given racks by a rolling restart. A minute later, a rack fails."""
    lab.pool(2, 6, init=["--shards", 16], custodian=True)
    expected = fill(pool := lab.connect(), 0 if CONTROL else 600)
    for i, node in enumerate(lab.nodes):
        node.stop()
        node.set("--domain", f"rack{i // 2}").start().ready()
    time.sleep(5)
    expected |= fill(pool, 600 if CONTROL else 0)
    time.sleep(70)
    lab.run("status", show=True)
    waiting = sum(meta["under_replicated"] for meta in lab.status()["metas"])
    kill(lab.nodes[:2])
    time.sleep(15)
    counts = tally(pool, expected, 15)
    return counts != {"right": 600}, f"{waiting} were under-replicated; after the rack's failure: {counts}"


def pinned_drain(lab):
    """A node is drained while the namespace has pinned nearly all that it may, and then the pool is flooded."""
    lab.pool(2, 3, init=["--shards", 16], memory="32MiB", custodian=True)
    expected = fill(pool := lab.connect(), 150)
    for key in expected:
        lab.must("pin", key, "--for", 3600)
    if not CONTROL:
        lab.must("drain", lab.nodes[0].listen, "--timeout", 40)
        lab.nodes[0].stop()
        lab.nodes[0].start().ready()
    fill(pool, 3000, "flood", pause=0.002)
    counts = tally(pool, expected, 15)
    return counts != {"right": 150}, f"of 150 pinned objects: {counts}"


def resize_unproved(lab):
    """A node whose memory is unproved is told to shrink, and then its replicas are kept by order."""
    lab.pool(2, 4, init=["--shards", 16], custodian=True)
    expected, node = fill(pool := lab.connect(), 1600, replicas=1), lab.nodes[3]
    node.send(signal.SIGSTOP)
    time.sleep(20)
    pool.remove("k0", timeout=30)
    expected["k0"] = None
    lab.wipe_sqlite()
    lab.halted()
    lab.recover()
    node.send(signal.SIGCONT)
    wait(lambda: lab.metas[0].metric("meta_unproved_nodes"), "an unproved node", 30)
    before = node.metric("node_replicas")
    if not CONTROL:
        lab.run("resize", node.listen, "16MiB", "--timeout", 90, show=True)
    after = node.metric("node_replicas")
    lab.recover("--keep-unproved")
    time.sleep(8)
    del expected["k0"]
    counts = tally(pool, expected, 15)
    return counts != {"right": 1599}, f"it had {before:.0f} unproved replicas, and then {after:.0f}; of 1599 objects: {counts}"


def foreign_disk(lab):
    """A node that has another pool's disk is drained."""
    lab.pool(2, 3, init=["--shards", 16], memory="16MiB", disk="64MiB")
    fill(lab.connect(), 600, pause=0.004)
    stop(lab.nodes + lab.metas)
    lab.wipe_sqlite()
    for node in lab.nodes[0 if CONTROL else 1 :]:
        shutil.rmtree(node.disk)
    lab.id = lab.must("init", "--ledger", lab.ledger, "--shards", 16).stdout.strip()
    start([process.set("--pool-id", lab.id) for process in lab.metas + lab.nodes])
    lab.serving()
    fill(lab.connect(), 50)
    done = lab.run("drain", lab.nodes[0].listen, "--timeout", 40)
    return done.returncode != 0, f"the drain exits with {done.returncode}: {done.stderr.splitlines()[-1:]}"


def forced_cluster(lab):
    """etcd loses its majority for good, and the member that is left, which lags, is started with --force-new-cluster."""
    start(members := lab.etcd())
    lab.pool(2, 4, init=["--shards", 16], custodian=True)
    expected, node = fill(pool := lab.connect(), 200), lab.nodes[3]
    node.stop()
    time.sleep(12)
    if not CONTROL:
        members[0].kill()
    remove(pool, expected, list(expected)[:100])
    time.sleep(3)
    kill(members + lab.metas)
    members[0].argv = members[0].argv[members[0].argv.index("--") + 1 :] + ["--force-new-cluster"]
    start([members[0]] + [meta.set("--ledger", f"etcd:{members[0].listen}") for meta in lab.metas] + [node])
    time.sleep(25)
    counts = tally(pool, expected)
    return "dead version" in counts, f"halted: {lab.status().get('halted')}; {counts}"


def paused_custodian(lab):
    """A node restarts while its custodian is paused for 6 s. With --control the pause is 2 s."""
    lab.pool(2, 3, init=["--shards", 16], custodian=True)
    expected, node = fill(pool := lab.connect(), 300, replicas=1), lab.nodes[0]
    node.custodian.send(signal.SIGSTOP)
    node.stop()
    node.start()
    time.sleep(2 if CONTROL else 6)
    node.custodian.send(signal.SIGCONT)
    node.ready()
    time.sleep(13)
    counts = tally(pool, expected, 15)
    return counts != {"right": 300}, f"of 300 objects with one replica: {counts}"


def recover_as_root(lab):
    """The meta servers run as their own user, as under the units, on a SQLite file that is lost. Root runs `recover`."""
    user = ["setpriv", "--reuid=977", "--regid=977", "--clear-groups"]
    lab.program = shutil.copy(PROGRAM, f"{lab.dir}/rangewell")
    lab.cleanups.append(lambda: os.remove(lab.program))
    for folder in lab.dir, f"{lab.dir}/ledger":
        os.chown(folder, 977, 977)
    lab.enter, secret = lambda process: user, ["--secret-file", f"{lab.dir}/secret"]
    lab.must("secret", "-o", secret[1])
    lab.must("token", "*", "--allow", "admin", *secret, "-o", f"{lab.dir}/token")
    ENV["RANGEWELL_TOKEN_FILE"] = os.environ["RANGEWELL_TOKEN_FILE"] = f"{lab.dir}/token"
    lab.pool(2, 3, secret, secret, ["--shards", 16])
    expected = fill(pool := lab.connect(), 100)
    lab.wipe_sqlite()
    lab.halted()
    if not CONTROL:
        lab.enter = lambda process: []
    codes = [lab.recover().returncode for _ in range(2)]
    time.sleep(12)
    lab.run("status", show=True)
    return any(codes), f"`recover` exits with {codes}; the file belongs to user {os.stat(lab.ledger[7:]).st_uid}; reads: {tally(pool, expected)}"


main(globals()[sys.argv[1]])

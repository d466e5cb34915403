"""The receipts of crashed runs now stay in the ledger. After 600 crashes, does a restart of the meta servers take longer?

Promise: failures.md: after every meta server was killed, service resumes about 6 s after one is back, and 11 s more if nodes died.
Here a node is restarted with its memory beside them, so that it must wait for the tombstones and receipts to be read.
--control: the small nodes hold nothing when they crash.
"""

import signal

from common import *

PORTS, ROUNDS = 25, 24

with Lab(nodes=3, metas=2, etcds=1, shards=256, memory="64MiB", custodians=True) as lab:
    pool = rangewell.connect(lab.address, "a", timeout=30)
    keys = [f"k{i}" for i in range(600)]
    need(pool.put_many(dict.fromkeys(keys, b"x"), 30, replicas=1) == [True] * len(keys), "the puts failed")

    def start_small():
        for i in range(PORTS):
            lab.procs[f"small{i}"] = lab.popen("small", "out1", [
                PROGRAM, "node", f"--listen={lab.ip['out1']}:{8000 + i}", f"--pool-id={lab.id}", f"--domain=small{i}",
                "--insecure", f"--pool={lab.address}", "--memory=16MiB", "--overcommit", "--threads=1"])
        time.sleep(2)

    for round in range(ROUNDS):
        start_small()
        if not CONTROL:
            pool.put_many({f"{round}/{i}": b"x" for i in range(800)}, 10, replicas=14, ttl=8)
        for i in range(PORTS):
            lab.stop(f"small{i}")
    start_small()
    time.sleep(30)
    cells = lab.etcdctl("get", "rangewell/tombstones/", "--prefix", "--keys-only", "--limit=1", "-w", "fields").stdout
    say("cells of tombstones and receipts:", cells.split()[-1])

    lab.stop("node0", signal.SIGTERM)
    for name in lab.metas:
        lab.stop(name)
    for name in ["node0", *lab.metas]:
        lab.start(name)
    began = now()
    until(lambda: not any(isinstance(info, Exception) for info in pool.stat_each(keys, 1)), 150)
    read = now() - began
    until(lambda: all(won in (True, False) for won in pool.put_many({f"new{i}": b"x" for i in range(300)}, 1)), 150)
    finish(now() - began > 20, f"every object was back after {read:.0f} s, and puts after {now() - began:.0f} s")

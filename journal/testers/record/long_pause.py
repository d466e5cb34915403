"""Three of six nodes are away for twelve minutes: one paused, one cut off, and one paused just after a restart. G10 says that
they keep their objects, less those that were removed or replaced.

usage: long_pause.py FOLDER [--control] WORD...    With --control they are away for 15 s.
Words: disks, kept, etcd, one (meta server), rolling and killed (the meta servers, twice meanwhile), many (40 nodes).
Exits 1 for a lost or revived object, 0 for none, and 2 if it did not reach its case.
"""

import collections
import signal
import sys
import time

import rangewell
from lab import Lab

words = sys.argv[2:]
AWAY = 15 if "--control" in words else 720

with Lab(sys.argv[1], nodes=40 if "many" in words else 6, metas=1 if "one" in words else 3, etcds=int("etcd" in words), memory="64MiB",
         disk="32MiB" * ("disks" in words), custodians="kept" in words) as lab:
    pool = rangewell.connect(lab.address, "a", timeout=30)
    lab.stop("node2", signal.SIGTERM if "kept" in words else signal.SIGKILL)
    lab.start("node2")
    lab.ready(["node2"])
    time.sleep(1)
    want = {f"k{i}": b"%d" % i * 1000 for i in range(3000)}
    if pool.put_many(want, 60, replicas=1) != [True] * len(want):
        sys.exit(2)
    holder = {key: info.holders[0] for key, info in zip(want, pool.stat_each(list(want), 30))}
    links = lab.between(["node1"])
    lab.change("cut", links, +1)
    for name in "node0", "node2":
        lab.signal(name, signal.SIGSTOP)
    for part in range(2):
        time.sleep(AWAY * (0.1, 0.8)[part])
        for name in lab.metas * ("rolling" in words):
            lab.stop(name, signal.SIGTERM)
            lab.start(name)
            lab.ready([name])
        for step in (lab.stop, lab.start) * ("killed" in words):
            for name in lab.metas:
                step(name)
        for key in list(want)[part::100]:
            pool.remove(key, 60)
            want[key] = None
    time.sleep(AWAY * 0.1)
    lab.change("cut", links, -1)
    for name in "node0", "node2":
        lab.signal(name, signal.SIGCONT)
    for wait in 0.2, 1, 2, 4, 20:
        time.sleep(wait)
        wrong = collections.Counter()
        for key, data in want.items():
            try:
                got = bytes(pool.read(key, timeout=2))
            except rangewell.Error as error:
                got = None if isinstance(error, rangewell.Miss) else type(error).__name__
            if got != data:
                wrong[holder[key], "Miss" if got is None else got if type(got) is str else "bytes"] += 1
        print(f"after {wait} s more: {dict(wrong)}", flush=True)
sys.exit(bool(wrong))

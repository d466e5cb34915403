"""A node is paused under the old release, and sleeps through removes, clears, an overflow of the log and the upgrade.

It then wakes, and is upgraded too. It must have its objects, and none that was removed, replaced or cleared before or after the upgrade.
--overflow-later overflows the log again after the upgrade. With --dead-meta one old meta server is killed as the upgrade begins,
and never returns. With --control the pool is only restarted. It needs OLD_RANGEWELL.
"""

import base64
import itertools

from lab import *

sys.path.append("journal/testers/record")
from shards import aimed

SHARDS = 64


def case(lab):
    (etcd,) = lab.etcd(1, flags=[f"--quota-backend-bytes={24 << 20}"])
    etcd.start()
    old_pool(lab, custodian=True, init=["--shards", SHARDS])
    pool, other, numbers = lab.connect("a"), lab.connect("b"), itertools.count()
    groups = {name: [aimed("a", f"{name}/k{i}", 1, SHARDS) for i in range(60)] for name in "kept rm1 rm2 new1 new2 clear1 clear2".split()}
    expected = {key: body(key, 0, 5000) for keys in groups.values() for key in keys}
    if pool.put_many(expected, 60, replicas=1) != [True] * len(expected):
        raise NotReached("the puts failed")

    def change(turn):
        remove(pool, expected, groups[f"rm{turn}"] + groups[f"new{turn}"])
        for key in groups[f"new{turn}"]:
            expected[key] = body(key, 1, 5000)
            pool.put(key, expected[key], timeout=30)
        pool.clear(prefix=f"clear{turn}/", timeout=60)
        expected.update(dict.fromkeys(groups[f"clear{turn}"]))

    def cells():
        words = ["etcdctl", "--endpoints", etcd.listen, "get", "rangewell/tombstones/0000/", "--prefix", "--keys-only", "-w", "json"]
        return {base64.b64decode(cell["key"]).decode() for cell in json.loads(subprocess.check_output(words, env=ENV)).get("kvs", [])}

    def overflow():
        seen, until = set(), time.monotonic() + 90
        while len(seen - (present := {key for key in cells() if "receipts" not in key})) < 3:
            if time.monotonic() > until:
                raise NotReached("the log did not overflow")
            seen |= present
            other.put_many({aimed("b", f"n{next(numbers)}", 1, SHARDS): b"x" for _ in range(100)}, 20)
            time.sleep(0.2)
        say("the log has overflowed;", sum("receipts" in key for key in cells()), "cells of receipts")

    sleeper, nodes = lab.nodes[0], lab.nodes[1:]
    say(f"the sleeper has {sleeper.metric('node_replicas'):.0f} replicas")
    sleeper.send(signal.SIGSTOP)
    time.sleep(15)
    change(1)
    stop(lab.metas), start(lab.metas), lab.serving(nodes=3)
    overflow()
    metas = lab.metas[:2] if "--dead-meta" in sys.argv else lab.metas
    kill(lab.metas[len(metas) :]), stop(nodes), stop(metas)
    renew = (lambda server: server) if CONTROL else upgraded
    lab.program = OLD if CONTROL else PROGRAM
    start(map(renew, metas + nodes))
    try:
        lab.serving(nodes=3)
    except NotReached:
        return True, lab.run("status").said
    say("upgraded")
    change(2)
    if "--overflow-later" in sys.argv:
        overflow()
    sleeper.send(signal.SIGCONT)
    time.sleep(3)
    sleeper.stop(), renew(sleeper).start()
    lab.serving()
    time.sleep(5)
    counts = {name: tally(pool, {key: expected[key] for key in keys}) for name, keys in groups.items()}
    return any(each != {"right": 60} for each in counts.values()), counts


main(case)

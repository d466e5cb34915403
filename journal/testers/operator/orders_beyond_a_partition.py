"""The operator gives an order on the ledger's side of a partition, while one meta server keeps most nodes serving on the other.

Usage: orders_beyond_a_partition.py forget|replace [--all]. The far side has four of the five nodes, or with --all every one.
Promises (docs/recovery.md): `forget absent` "cannot cause a stale read". After `init --replace` "no old object can be read, unless
every meta server is running but cut off from the ledger". Here two of the three have the ledger. With --control nothing is cut.
"""

import itertools

from hosts import *


def case(lab):
    lab.start_etcd()
    lab.pool(3, 5, ["--insecure"], ["--insecure"], ["--shards", 16])
    expected = fill(reader := lab.connect(), 100)
    tally(reader, expected)
    far = [1] + (NODES if "--all" in sys.argv else NODES[:4])
    pairs = list(itertools.product(far, set(SERVERS + NODES + [OPERATOR]) - set(far)))
    lab.cut([] if CONTROL else pairs + [(b, a) for a, b in pairs])
    time.sleep(25)
    if "replace" in sys.argv:
        dead = [] if lab.run("init", "--replace", "--ledger", lab.ledger, show=True).returncode else list(expected)
    else:
        lab.run("forget", "absent", "--yes", "--timeout", 20, show=True)
        time.sleep(15)
        dead = [key for key in list(expected)[:8] if lab.run("rm", key, "--timeout", 4, show=key == "k0").returncode in (0, 1)]
    stale = []
    for pause in 0, 30:
        time.sleep(pause)
        stale.append(tally(reader, dict.fromkeys(dead), 0.3).get("dead version", 0))
    lab.cut([])
    time.sleep(25)
    later = tally(lab.connect(), dict.fromkeys(dead))
    return any(stale), f"{len(dead)} objects were ended; read at once and 30 s later: {stale}; after the partition: {later}"


main(case, Hosts)

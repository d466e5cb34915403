"""Reads say *miss* of objects whose holders a meta server hears, and which those holders are serving at that moment.

Promise 6 of docs/guarantees.md: "A node that any meta server hears is not silent", and until that is known the answer is *unavailable*.

One meta server and four of five nodes are cut off from the ledger's majority. The clients reach every host. One has the placements
cached, and the other is new. With --control only the four nodes are cut off, so that their meta server keeps the ledger.
"""

import itertools

from hosts import *


def case(lab):
    lab.start_etcd()
    lab.pool(3, 5, ["--insecure"], ["--insecure"], ["--shards", 16])
    expected = fill(old := lab.connect(), 100)
    tally(old, expected)
    pairs = list(itertools.product(NODES[:4] + ([] if CONTROL else [1]), [2, 3, NODES[4], OPERATOR]))
    lab.cut(pairs + [(b, a) for a, b in pairs])
    time.sleep(30)
    new = lab.connect()
    missed = {key: data for key, data in expected.items() if tally(new, {key: data}, 0.5) == {"miss": 1}}
    served = tally(old, missed, 1)
    lab.run("explain", next(iter(missed), "k0"), show=True)
    lab.run("rm", next(iter(missed), "k0"), "--timeout", 4, show=True)
    return bool(served.get("right")), f"{len(missed)} of 100 are misses to a new client; the other client's reads of those: {served}"


main(case, Hosts)

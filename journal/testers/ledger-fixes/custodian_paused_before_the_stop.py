"""Does a node keep its memory if its custodian is paused for 12 s, from just before the node's SIGTERM?

Promise: docs/upgrading.md: "The custodian is paused: [the objects] are kept. The node waits for it". K1.
With --twice the node, which waits, is restarted again with SIGTERM. With --control nothing is paused. The objects have one replica.
"""

import threading

from lab import *


def case(lab):
    lab.pool(custodian=True)
    expected, node = fill(pool := lab.connect(), 300, replicas=1), lab.nodes[0]
    if not CONTROL:
        node.custodian.send(signal.SIGSTOP)
    threading.Timer(12, node.custodian.send, [signal.SIGCONT]).start()
    for _ in range(2 if "--twice" in sys.argv else 1):
        say("the node exits with", node.stop())
        node.start()
        time.sleep(3)
    time.sleep(22)
    print(node.text())
    counts = tally(pool, expected, 15)
    return counts != {"right": 300}, counts


main(case)

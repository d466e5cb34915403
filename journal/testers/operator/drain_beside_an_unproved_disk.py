"""Does `drain` call a node empty while its disk has objects that await an order? At 9042ab2a it rightly refuses.

Promise: a drain with objects or an absent drive left exits with 3 (docs/draining.md). Unproved replicas are not destroyed without
an order (docs/recovery.md).

A host is down while the ledger is lost and recovered. It boots, and its node's disk is unproved. With --forget, `forget absent`
follows, as step 4 of the manual says. The node is then drained, and taken away. With --control the disk is first kept by order.
"""

from lab import *


def case(lab):
    lab.pool(2, 4, init=["--shards", 16], memory="16MiB", disk="128MiB")
    expected, node = fill(pool := lab.connect(), 1500, pause=0.004), lab.nodes[3]
    time.sleep(6)
    node.kill()
    time.sleep(20)
    lab.wipe_sqlite()
    lab.halted()
    if lab.recover().returncode:
        raise NotReached("no recovery")
    node.start().ready()
    wait(lambda: lab.metas[0].metric("meta_unproved_nodes"), "an unproved disk", 30)
    if "--forget" in sys.argv:
        lab.run("forget", "absent", "--yes", show=True)
    lab.run("status", show=True)
    if CONTROL:
        lab.recover("--keep-unproved")
        wait(lambda: node.metric("node_disk_replicas") > 0, "the disk's replicas")
        time.sleep(5)
    drained = lab.run("drain", node.listen, "--timeout", 90)
    say("drain:", drained.returncode, drained.stdout, drained.stderr[-400:])
    if drained.returncode:
        return False, "the drain is refused"
    plan = lab.recover()
    node.stop()
    time.sleep(12)
    lab.run("status", show=True)
    counts = tally(pool, expected, timeout=15)
    return plan.returncode != 0, f"the drain says that the node is empty; `recover` then exits with {plan.returncode}; without the node: {counts}"


main(case)

"""A rollout restarts a drained node before any other, which puts it back into service. Its host's reboot then loses objects.

Promise: drain, and then reboot, "fails no read" (docs/draining.md), and `helm upgrade` keeps every object (deploy/README.md).
The pool's objects have one replica here, as the older ones of a full pool do. With --control there is no upgrade.

Cause: deploy/helm/files/rollout.jq takes an unready pod first, a drained node is unready, and a restart ends a drain.
"""

from chart import *


def case(lab):
    cluster, node = Cluster(lab, 4), lab.nodes[1]
    expected = fill(pool := lab.connect(), 200, replicas=1)
    lab.must("drain", node.listen, show=True)
    cluster.run(3, lambda: False)
    if not CONTROL:
        cluster.upgrade("image.tag=new")
        cluster.run(200, cluster.done.exists)
    expected |= fill(pool, 400, "later", replicas=1)
    held = node.metric("node_replicas")
    say("the drained node's host reboots")
    stop([node, node.custodian])
    start([node.custodian, node])
    time.sleep(15)
    counts = tally(pool, expected, timeout=15)
    return counts != {"right": 600}, f"the drained node had {held:.0f} replicas; of 600 objects: {counts}"


main(case)

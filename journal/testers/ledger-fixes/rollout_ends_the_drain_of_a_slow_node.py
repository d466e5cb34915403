"""A rollout restarts a drained node that once takes 2 s to answer. That ends its drain, and its host's reboot loses objects.

Promise: "A node is drained: leaves it alone" (deploy/README.md), and O6. The objects have one replica, as the older ones of a full pool do.
The rollout has already said "done, but these stay outdated" when the node is paused for 8 s. With --control it is not paused.
With --fresh nothing is paused: the drain is ordered during the rollout, just before that node's turn.

Cause: rollout.sh takes no answer for "not drained", and rollout.jq replaces an unready pod first. It asks only pods that
Kubernetes has marked as unready, which takes three probes.
"""

from chart import *

FRESH = "--fresh" in sys.argv


def case(lab):
    cluster = Cluster(lab, 4)
    expected = fill(pool := lab.connect(), 200, replicas=1)
    if FRESH:
        pods = sorted((pod for pod in cluster.api.call(PODS)["items"] if role_of(pod) == "node"), key=lambda pod: pod["metadata"]["name"])
        first, node = (cluster.hosts[pods[i]["spec"]["nodeName"]] for i in (-1, -2))
        before = first.child
        if CONTROL:
            lab.must("drain", node.listen, show=True)
            cluster.run(8)
        cluster.helm("image.tag=new")
        if not cluster.run(60, lambda: first.child is not before and get(first.http, "/readyz")[0] == 200):
            raise NotReached("no node was replaced")
        lab.must("drain", node.listen, show=True)
    else:
        lab.must("drain", (node := lab.nodes[1]).listen, show=True)
        cluster.run(8)
        cluster.helm("image.tag=new")
    if not cluster.run(200, cluster.done):
        raise NotReached(cluster.last_words())
    say(cluster.last_words()["node"])
    if not CONTROL and not FRESH:
        say("the drained node is paused")
        node.send(signal.SIGSTOP)
        cluster.run(8)
        node.send(signal.SIGCONT)
    cluster.run(20)
    expected |= fill(pool, 400, "later", replicas=1)
    held = node.metric("node_replicas")
    say("the drained node's host reboots")
    stop([node, node.custodian])
    start([node.custodian, node])
    time.sleep(15)
    counts = tally(pool, expected, timeout=15)
    return counts != {"right": 600}, f"the drained node had {held:.0f} replicas; of 600 objects: {counts}"


main(case)

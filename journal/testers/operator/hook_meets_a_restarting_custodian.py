"""A second `helm upgrade` comes while the first replaces the custodians. A full pool's rollout then stops for good.

Promise: a rollout replaces one pod at a time, and only a node "whose custodian is not running" drains itself (deploy/README.md).
A custodian's new pod takes 10 s to start here. The second upgrade comes while that is so on the host whose node is first in turn.
With --control it comes once the first is done.

Cause: rollout.jq has custodians wait for nodes, but not a node for its custodian. The hook in node.yaml asks for the custodian
once, and then drains until that succeeds, which in a full pool it never does. The custodian is back seconds later.
"""

from chart import *


def case(lab):
    cluster = Cluster(lab, 3, memory="16MiB")
    fill(lab.connect(), 1500, pause=0.002)
    cluster.custodian_delay = 10
    cluster.upgrade("image.tag=second")
    if not cluster.run(200, lambda: "custodian: replacing" in open(cluster.log).read()):
        raise NotReached("no custodian was replaced")
    first = max((pod for pod in cluster.kubelet() if "-node-" in pod["metadata"]["name"]), key=lambda pod: pod["metadata"]["name"])
    node = cluster.hosts[first["spec"]["nodeName"]]
    if not cluster.run(120, cluster.done.exists if CONTROL else lambda: not node.custodian.running()):
        raise NotReached("the first rollout is stuck")
    cluster.upgrade("image.tag=third")
    done = cluster.run(150, cluster.done.exists)
    state = f"its custodian runs: {node.custodian.running()}; /readyz: {get(node.http, '/readyz')}"
    return not done, f"done: {done}; {cluster.last_word('node')}; {state}"


main(case)

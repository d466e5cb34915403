"""After an upgrade to an image that crashes, a host joins. The rollback then waits for ever, and replaces no node.

Promise: "A new pod does not get ready: stops for that role. The next upgrade or rollback replaces that pod first" (deploy/README.md), O15.
With --control no host joins meanwhile.

Cause: in rollout.jq the node waits for its custodian to be ready, and the custodians wait for the nodes.
"""

from chart import *


def case(lab):
    cluster = Cluster(lab, 4, unlabelled=1)
    cluster.helm("image.tag=broken")
    broken = lambda: [pod for pod in cluster.api.call(PODS)["items"] if role_of(pod) == "node" and tag_of(pod) == "broken"]
    if not cluster.run(60, broken):
        raise NotReached("no node was replaced")
    if not CONTROL:
        cluster.api.add_host("127.0.0.1", "host4")
    cluster.run(8)
    cluster.helm("image.tag=mended")
    done = cluster.run(150, cluster.done)
    cluster.show_logs()
    return not done, f"the rollout says {cluster.last_words()}"


main(case)

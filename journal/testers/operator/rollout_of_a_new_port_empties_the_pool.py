"""`helm upgrade --set node.port=7411` frees each node's memory in turn, and says "done".

Promise: "`helm upgrade` [...] keep[s] every object, even in a full pool" (deploy/README.md).
With --disk the upgrade doubles node.disk.size instead. With --control it changes only the image.

Cause: the hook finds a custodian, and does not drain (deploy/helm/templates/node.yaml). The deposit is under the old address, so the new
node starts empty and has the custodian free it (src/launch/custodian.cc, Serve). It is ready at once, and the rollout goes on, while
the old address counts as restarting, so that no repair begins for 60 s. The chart accepts the change, as it does a new disk size.
"""

from chart import *

DISK = "--disk" in sys.argv


def case(lab):
    if DISK:
        cluster = Cluster(lab, 4, "node.disk.paths={/ssd}", "node.disk.size=128Mi", memory="16MiB", disk="128MiB")
    else:
        cluster = Cluster(lab, 4)
    count = 1500 if DISK else 600
    expected = fill(pool := lab.connect(), count, pause=0.005)
    if (before := tally(pool, expected)) != {"right": count}:
        raise NotReached(before)
    cluster.upgrade("image.tag=new" if CONTROL else "node.disk.size=256Mi" if DISK else "node.port=7411")
    done = cluster.run(200, cluster.done.exists)
    time.sleep(65)
    counts = tally(lab.connect(), expected, timeout=15)
    return counts != {"right": count}, f"the rollout is done: {done}; a minute later, of {count} objects: {counts}"


main(case)

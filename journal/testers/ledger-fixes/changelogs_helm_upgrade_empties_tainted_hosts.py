"""The changelog's Helm upgrade from 9042ab2a stops the nodes of tainted hosts for good, and their custodians too.

Promise: "From any build of 0.2.0, the pool keeps its objects" (CHANGELOG.md), O8 and O13.
Three of six hosts have had a NoSchedule taint since their pods started. With --control none has. Once the new rollout says
"take the taint off", the operator does that, a minute later. It needs OLD_RANGEWELL, of 9042ab2a.

Causes: the changelog's `kubectl delete pods` takes no notice of taints. And the Deployment keeps the earlier release's rollout pod
until the new one is ready, so its rule deletes the custodians that have those nodes' memory.
"""

from chart import *


def case(lab):
    cluster = Cluster(lab, 6, chart=chart_of(lab, "9042ab2a"), released=True)
    expected = fill(lab.connect(), 600, size=16384)
    tainted = [] if CONTROL else ["host3", "host4", "host5"]
    for host in tainted:
        cluster.taint(host, "maintenance")
    cluster.helm("image.tag=new")
    say("kubectl delete pods")
    cluster.api.call(f"{PODS}?labelSelector=app.kubernetes.io/component+in+(meta,node)", method="DELETE")
    cluster.run(75, cluster.done)
    cluster.show_logs()
    for host in tainted:
        cluster.taint(host)
    say("no host has a taint")
    if not cluster.run(150, cluster.done):
        raise NotReached(cluster.last_words())
    lab.program = PROGRAM
    lab.serving()
    counts = tally(lab.connect(), expected, timeout=15)
    return counts != {"right": 600}, f"after a rollout that says done, of 600 objects: {counts}"


main(case)

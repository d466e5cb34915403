# The chart replaces its own pods

**The problem.** A tester, a model, ran the chart beside Kubernetes 1.34's real controllers, with ten made-up hosts of which one was dead. `helm upgrade` then
stopped `etcd-2` while `etcd-0` was down, upgraded 0 of 9 sound nodes, and stopped 9 of 9 together once they were unready. They are unready whenever the ledger is away, and after that the guard rightly keeps the ledger down.

**The causes** are three habits of Kubernetes's rolling updates, which also ignore disruption budgets:

- A `Parallel` StatefulSet updates from the highest ordinal down, and does not look at the lower ones.
- A DaemonSet counts a dead host's pod against `maxUnavailable` for as long as it exists.
- A DaemonSet replaces all outdated pods that are unready at once.

## Options

These were judged by reasoning, and not run.

| Option | Why not |
| --- | --- |
| `OrderedReady` for etcd | It cannot be changed in an existing release. It also creates no pod while an earlier one is unready, and the guards wait for each other |
| A readiness probe that stays true, and `maxUnavailable` of one more than the dead hosts | The count is stale as soon as a host dies or returns, and it does nothing for etcd |
| `maxUnavailable: 10%` | It restarts 60 nodes of 600 at once, and still stalls in a pool of ten |
| `OnDelete`, and a hook's Job | A dead host's pods stay outdated when it returns, and `kubectl rollout restart` does nothing |
| **`OnDelete`, and a pod that stays** | Chosen. It costs a Role, a ClusterRole, and curl and jq in the image |

The rule is a jq program without state or I/O, `deploy/helm/files/rollout.jq`. Kubernetes takes most of a minute to notice a dead host, so the other etcd members are asked directly before one is stopped.

## What went wrong on the way

- The first rule waited for every current pod that was unready. After a rollback those are all the old pods, if the bad one has made them unready, so the bad one was never replaced. It now goes first, and only younger pods hold it up.
- With `OnDelete`, `helm install --wait` returned after 5 s, 14 s before the pool was ready. The rollout pod's readiness now says that all is done.
- Helm 4's `upgrade --wait` never ended, since it waits for the custodians, which were `OnDelete` already and which nothing replaced. They are now replaced after the nodes.
- Helm 4 applies on the server's side, and so cannot remove the `rollingUpdate` that the API server filled in for the earlier chart. The upgrade failed half done. The chart now refuses before it changes anything, and the changelog has a `kubectl patch`.

## What was run

`tests/operations/test_rollouts.py` has real controllers and pods that run nothing. Once, by hand, a stand-in for the kubelet also ran every pod's real command, probe and hook, on five hosts that were network namespaces, with one client reading and putting throughout.

| Step | Took | Result |
| --- | --- | --- |
| `helm install --wait`, with Helm 4.2 | 23 s | The pool served, with no further step |
| `helm upgrade --wait` | 46 s | All 16 pods were replaced. None of 817 reads and 817 puts failed |
| A host with an etcd member, a meta server and a node is killed, then `helm upgrade`. It is marked as dead 15 s later | 26 s | No etcd member was stopped, and the other 2 meta servers and 4 nodes were replaced. None of 420 reads and 420 puts failed |
| From the chart and the program of `af5ea743`, by the changelog's commands, with Helm 3.19 and 4.2 | 20 s | All 100 objects were kept. No call failed, given 5 s for a read and 15 s for a put |

No real kubelet, scheduler, container or image has run. The rollout pod lists all of a release's pods every few seconds, and its cost with hundreds of hosts was not measured.

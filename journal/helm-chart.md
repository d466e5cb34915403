# A Helm chart in place of manifests

The manifests left etcd, its guard and the certificates to the user, did not schedule on GPU hosts, and had names that worked in one namespace only.

- **The chart makes the keys.** Servers use their hosts' addresses, so the certificate must list them, and Helm can look them up. Without a cluster to read, every
  rendering would make a new secret, which under Argo CD would lock every client out. So it then fails, and asks for `existingSecret`. cert-manager was not tried.
  The cost is a `helm upgrade` after hosts are added, which suits an autoscaler badly.
- **There is no `init` job.** A meta server founds a pool in an empty ledger by itself. Helm starts everything at once, so a job would race with it and fail.
- **etcd runs from our image,** since the guard is part of the program and then becomes etcd. It has no liveness probe, which would kill a guard that rightly waits.

## What was run

The tests install the chart on a real API server, and run its containers' commands. Once, by hand, more was run: Kubernetes 1.34's controller manager and scheduler,
with seven made-up hosts, four of them with the GPU taint. All ten pods were placed as meant. Their commands then ran with their real names and ports, in a network
namespace with a hosts file. Under one client's load, the certificate was renewed, each etcd member was killed, each meta server restarted, each node drained by its hook and
restarted, and one etcd member replaced as the README says. None of 1,792 puts and 5,376 reads failed, and every object was read back at the end.

No kubelet, container or image has run, so neither have the security contexts, volumes or cluster DNS. Grafana could not be had. Prometheus answers each of the
dashboard's queries, but nobody has seen it drawn.

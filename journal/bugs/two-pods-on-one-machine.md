# Two pods on one machine counted as two failure domains

**Who found it.** A tester of deployments, a model.

**How it showed.** Four nodes ran on two machines, each with an IP address of its own, and none with `--domain`. One machine died, and had held both replicas of 58 of 300 objects. Nothing had warned of it.

**The cause.** The default domain was the host part of the advertised address.

**The fix.** The default is `boot-` and the first 48 bits of the kernel's boot id, for nodes and meta servers. Where that can't be read, it is still the address.
`rangewell up` and the benchmarks name their nodes' domains, so they are as before. The chart and the systemd units run one node on a host, which has one kernel.

| Option | Why not |
| --- | --- |
| `/etc/machine-id` | It survives a reboot, but a container has none, or its image's |
| The host's name | Each pod has its own |
| Warn, and keep the address | The objects would still be lost |
| Require `--domain` | Every deployment would have to change, and most are right today |

**A domain's name now changes at a reboot.** Placement and repair compare only the nodes' latest heartbeats, and no disk stores the name. But two places counted names over time:

- `max_domains` in the map was every name that a server had ever heard. After one reboot, a pool of two machines would have passed for three, and would have accepted `--replicas 3`, which no put can meet. It now counts nodes that are up together.
- A refused put counted the earlier run at a rebooted node's address. It would have said *unavailable* where the request was bad input. A node that has lost its address no longer counts.

**The cost.** A trial with several containers on one machine now has one domain, and its puts are refused until each node has a `--domain`. The refusal and the changelog say so.

**What is left.** No process can see that two virtual machines, or two sandboxes with boot ids of their own, share hardware. Those need `--domain`, as racks do.

**The tests.** `tests/cluster/program/test_domains.py`. Both failed before. With a node restarted twice under a new `--domain`, as a reboot would, a put of three replicas on two nodes was *unavailable* before, and is bad input now.

# The fixes of the ledger and of the chart

A model tested these on the unchanged programs, at ceb4ef35, 04bf01a8 and 7fb6a648. Run a script from the project's root with `.venv/bin/python -B`.
It exits with 1 for harm, 0 for none, and 2 if it did not reach its case. `--control` leaves the trigger out. `OLD_RANGEWELL` is an earlier release's `build/bin/rangewell`.
The chart's scripts use a real Helm, API server, controllers, rollout command and hook, but a stand-in for the kubelet. Every cause was read, and no fix was tried.

## Finds

No control showed harm. The last column is by reading, or from earlier testers.

| | What happens | Promise | Script | Runs with harm | In 9042ab2a |
| --- | --- | --- | --- | --- | --- |
| 1 | In a half-upgraded pool, a woken server of af5ea743 serves objects that the new servers have removed | G5, G7 | `old_servers_beside_an_upgraded_ledger.py [--etcd]` | 4 of 4 | The old server takes over |
| 2 | The changelog's Helm upgrade loses 126 to 130 of 600 objects beside tainted hosts | O8, O13 | `changelogs_helm_upgrade_empties_tainted_hosts.py` | 2 of 3. The third stalled | Yes |
| 3 | `init --replace` succeeds beside a firewall that rejects, and the old objects are read | O2 | `replace_beside_a_rejecting_firewall.py [--reset]` | 4 of 4, and neither of 2 with one try and no resets | Yes |
| 4 | A rollout ends a drain if one probe goes unanswered, or the drain is fresh. The reboot loses 150 of 600 | O6 | `rollout_ends_the_drain_of_a_slow_node.py [--fresh]` | 5 of 5 | Yes |
| 5 | A waiting new meta server upgrades the ledger under running old ones, which halt | upgrading.md | `new_server_shuts_running_old_ones_out.py recover\|locked` | 4 of 4 | No |
| 6 | After a bad image and a new host, nodes and custodians wait for each other | O15 | `rollback_waits_for_a_broken_custodian.py` | 2 of 2, and 2 of 2 with a draft of that chart | No |
| 7 | A second restart beside a paused custodian frees the node's memory | K1 | `custodian_paused_before_the_stop.py --twice` | 2 of 2 | Yes |

### Causes, and fixes to try

1. `Migration` makes a first view without servers, so no change waits for one that renews leases by polls. Give it the old map's members.
   From 9042ab2a removes rightly wait. From both releases, the new servers say *miss* of about 38 of 50 objects that the old nodes serve.
2. The changelog's `kubectl delete pods` ignores taints. The Deployment keeps the earlier rollout pod, whose rule then deletes those hosts' custodians. Stop that pod first.
   In the run that stalled, it deleted a custodian as Helm applied the chart, and that node's old hook never ended.
3. `NobodyListensAt` takes ECONNREFUSED for a stopped server. Go by the ledger, or ask for `--dead`.
4. `list_drained` takes no answer for "not drained", and asks only unready pods. Ask the next pod itself, and require an answer.
5. `EarlierServers` takes a map without members, or 11 s without a write, for proof. Wait while old nodes are heard.
6. A node waits for a ready custodian, and an outdated custodian for the nodes. Replace a custodian that is not running at once.
7. `HandOver` frees the deposit for a claimant that has gone, although it never started.

## What held, and every other run

Each ran once, with no control.

| Run | Outcome |
| --- | --- |
| `upgrades_in_any_order.py`: `1 --etcd --disk` and `2 --nodes-last` from 9042ab2a, `3 --disk` and `4 --etcd --nodes-last` from af5ea743 | About 108,000 calls of old and new clients. No dead version and no loss. Misses in mid-upgrade were counted and not judged. The checker was not tried on a planted fault |
| `absent_node_outlasts_the_upgrade.py`: plain, `--overflow-later`, and that with `--dead-meta` | The old receipts held, and nothing came back. A fourth run ended with 2, since the log did not overflow |
| An earlier tester's check of stored data after a crash, from both releases | Whole |
| `up_across_releases.py`: plain, and `--crash --etcd` | The old `up` refused, and cost nothing. Two earlier runs counted objects that had never reached a disk, a mistake in the script |
| `new_server_shuts_running_old_ones_out.py full` and `replace` | The old servers served on. `replace` is the same race as `recover` |
| `old_servers_beside_an_upgraded_ledger.py --etcd` from 9042ab2a | No dead version |
| `moves_retire_the_old_ledger.py`, in its four forms | Nothing was lost, no change of a quota halted the pool, and the old ledger was retired |
| `custodian_paused_before_the_stop.py` | The memory was kept |
| `rollback_waits_for_a_broken_custodian.py` at 04bf01a8 | It finished |

Three more runs of the chart's scripts ended with 2, since their first rollout pod did not get ready. Eight scripts shared two cores then, and the cause was not traced.

## Leads

- A real kubelet refuses new pods on a host with disk pressure, although a DaemonSet tolerates that taint. The rollout would delete that host's node.
- `recover` also takes a refused connection for a stopped server.
- The guard lets an old etcd disk in once the new cluster's log has passed it. Its author says so.
- Not run: the guard's new rule, a slow etcd, TLS 1.2, a restored snapshot with a quota, `recover --keep-unproved`, a rollout of a new port or disk size, and upgrades with `--threads` or TLS.

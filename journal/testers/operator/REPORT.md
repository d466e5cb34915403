# The operator's tools, at 9042ab2a

A model tested these, on the unchanged programs. Run a script from the project's root with `.venv/bin/python -B`. It exits with 1 for harm, 0 for none, and 2 if it did not reach its case.
`--control` leaves the trigger out, and `--keep` keeps the logs. Those that import `hosts.py`, and `probes.py recover_as_root`, need root.
The chart's scripts use a real Helm, API server, controllers, rollout command and hook, but a stand-in for the kubelet. Every cause was read, and no fix was tried.

## Finds

Each showed in 2 of 2 runs, and not in its one control.

| | What happens | Promise | Script |
| --- | --- | --- | --- |
| 1 | `helm upgrade --set node.port=7411` loses 600 of 600 objects, and says "done". A larger `node.disk.size` loses 560 and 562 of 1,500 | O13 | `rollout_of_a_new_port_empties_the_pool.py [--disk]` |
| 2 | A rollout restarts a drained node first. Its host's reboot then loses 150 and 151 of 600 objects with one replica | O6, O13 | `rollout_ends_a_drain.py` |
| 3 | A custodian that is paused for 6 s during a restart costs the node its memory: 99 of 300 objects with one replica | K1, O7 | `probes.py paused_custodian` |
| 4 | After `init --replace` has succeeded, 100 of 100 old objects are read, with one meta server of three beyond a partition | O2 | `orders_beyond_a_partition.py replace` |
| 5 | In that partition, 61 of 100 objects are a *miss* to one client, while their holders serve them to another | G6, G21 | `misses_beyond_a_partition.py` |
| 6 | A second upgrade during the custodians' turn leaves a full pool's node `Terminating`, and the rollout waiting | O13, O15 | `hook_meets_a_restarting_custodian.py` |
| 7 | `up --detach` that gets SIGKILL early leaves six processes that `down` does not find, and a folder that `up` refuses | O1 | `up_killed_early.py` |
| 8 | `recover` as root makes a SQLite file that the servers' user cannot open, and blames `--ledger` | H3 | `probes.py recover_as_root` |
| 9 | A node that has another pool's disk can never be drained | O6 | `probes.py foreign_disk` |

The manual says of one node that a new address, a resized disk and a restart have the effects in 1 and 2. It does not say that the chart's rollout does this unasked. Number 4 is a wider case of a known bug, in which every meta server is cut off.

### Causes, and fixes to try

1. The hook finds a custodian, and does not drain. The deposit is under the old address, so the new node has it freed, and is ready at once. No repair begins for 60 s.
   Refuse both changes in the chart, or drain for them. Stop any rollout at a node that has come back without its objects.
2. A drained node is unready, and `rollout.jq` takes an unready pod first. Pass it by, as a dead host is.
3. `ClaimDeposit` in `src/launch/custodian.cc` waits 5 s, and the node then starts empty, though it has connected to the deposit. Wait while that connection is open.
4. `src/cli/commands/init.cc` sleeps 13 s, and ignores leases that polls renew. Wait for the old map's members, or exit with 3.
5. Servers learn whom the others hear only through the ledger (`src/meta/ownership/gossip.h`). Say *unavailable* for a view's leavers while `Closings` awaits a server for it.
   With fewer nodes beyond the partition the owner cannot know, so promise 6 must name the servers that reach the ledger.
6. `rollout.jq` does not have a node wait for its custodian, and the hook asks for that once, before its loop. Mend both.
7. `src/cli/commands/local_pool.cc` writes cluster.json only once the pool serves. Write it first.
8. The new file belongs to whoever runs `recover`. Give it its folder's owner.
9. `DiskLabels::CountHeld` counts a foreign drive as held, and `OwnerLinks::Heartbeat` counts a held drive as a replica.

## What held, and every other run

**Operations under load and random partitions,** with `partitions.py`. No byte was wrong, no dead version was read, and no object was lost without an excuse.
After `forget absent`, `--drop-unproved` or a detour to another port, losses of earlier objects are not judged. Misses during a fault are not judged either: a look at those in the records led to find 5.
The checker noticed a dead read and a loss that were added to one record.

| Arguments | Operations | Calls | Operations that excuse a loss |
| --- | --- | --- | --- |
| `1 420`, before `restarts`, `detour`, `forget` and `recover_amid_restarts` were added | 16 | 69,266 | 0 |
| `2 500 polls forget restarts recover_amid_restarts` | 8 | 60,680 | 6 |
| `3 500 disk`, before `detour` was added | 10 | 86,499 | 4 |
| `4 400 disk detour drains restarts` | 12 | 87,782 | 1 |
| `5 600 threads` | 18 | 89,904 | 3 |
| `6 480 disk polls` | 6 | 61,221 | 1 |

**The systemd recipe,** with `units.py`: three hosts, each with a systemd 252 of its own, the units' sandboxes, TLS, disks, and Debian's etcd 3.4 behind its guard.
Restarts and kills of each unit, a host's reboot and power cut, and all hosts' reboot and power cut were sound. A power cut here kills the processes, and keeps the page cache and the boot id. No cgroup controller was on, so `MemorySwapMax` had no effect.
One run passed without the last two steps, and one with them. Five ended with 2, for mistakes in the script. A first run of `partitions.py` did not start, for the same reason.

| Run once | Outcome |
| --- | --- |
| `late_etcd_volumes.py`, plain and with `--elections`, `--two` and `--together` | The pool resumed by itself, and lost nothing. In a rolling restart of all three, the first two members were not healthy until the last had its volume |
| `orders_beyond_a_partition.py forget` | Removes waited, rightly |
| `drain_beside_an_unproved_disk.py --forget` | The drain was refused. An earlier run ended with 2, for a mistake in the script |
| `probes.py resize_unproved` | The resize was refused, and the replicas stayed |
| `probes.py racks` | New domains by a rolling restart were repaired, and a rack's failure lost nothing |
| `probes.py pinned_drain` | The pins outlasted a drain and a flood |
| `probes.py forced_cluster` | `--force-new-cluster` on a lagging member halted the pool |

The controls of the runs that held were not run.

## Leads

- Restarts with kept memory just as the ledger is lost or rolled back can leave nodes unproved, though all answer: all five in run 2, and some in run 3. They were probably still catching up. The plan does not say why, and advises bringing back nodes, of which none is missing.
- In run 4 a drain was refused for a drive that "the pool awaits", after drained nodes' disks had been wiped during a partition.
- `helm rollback` to a release that cannot read the kept memory should empty the pool as in find 1. So should a tool that restarts every service whose program was replaced, such as needrestart.
- By reading, a node that is drained and up to date holds up a rollout.
- By reading, `recover --yes` goes on without `--dead` if a partition gives "unreachable" and not a timeout, since `survey.cc` takes any failure but a timeout for a refusal.
- Not run: five etcd members, etcd 3.6, a member's replacement during a partition, partitions in a full pool that sheds, and upgrades from an earlier release.

# The audit and a pool that halts

## The problem

About 45 scenarios lose, copy or damage a ledger, and expected the servers to repair it. They now halt, so each needs an operator.

## The choice

- **An operator who watches every scenario,** and recovers whatever halts. Rejected: a false halt would then pass.
- **A `recover` where the story needs one** (chosen). It must succeed without an order, but for the nodes that the scenario names. An order to keep excuses nothing. An order to drop excuses that node's replicas while the command runs.
  That is the one excuse that grew. It can take a last replica, as in `damaged_while_away`, where one flipped bit in a SQLite file used to cost nothing, and now costs the 5 to 10 objects of a holder that slept through a remove.
  `damaged_etcd_values` keeps the old assertion for etcd. The excuse for changes that witnesses had forgotten is gone.

## What it found

| Scenario | Found |
| --- | --- |
| `damaged_file_shard` | Leases ran out between the plan and the fence. `recover` wrote the generation all the same and exited with 0, and every node stayed out. It was seen once, and the scenario passed at `f908f040` |
| `old_backup_restored_cold` | A node of an earlier generation voids a roll call, and `recover` did not say so |
| `disks_crash` | **It still fails at `f908f040`.** After every server is killed and back at once, lost keys are *unavailable* for 14.8 and 15.2 s in two runs, and the audit allows 14 s. The takeover and the crashed runs' lease add up. The limit was left as it is. In one run a long-lost key was also *unavailable* once, 0.4 s after two nodes came back with their drives |
| `ledger_forgets_twice` | Once, with a ledger that was damaged again 3 s after its recovery, nothing was proved though all nodes answered. Not traced |
| `raised_flag_moves` | Once in five runs, one put of 20 timed out after 6 s, just after a meta server had joined. That pool was founded without `--just-created`, 19 s before. Not traced |

## The harness's own mistakes

- Its rollback left the file's checksum as it was, so the servers saw damage and no rollback.
- It took `recover`'s exit code of 0 to mean that no node had stayed out.
- Without `--just-created` a pool's first puts wait, which failed `access`, `pool_flag` and `server_in_other_pool`.
- Four scenarios on two cores made `node_faults` and `rolling_kept` late, and `ledger_disks` outlast its limit.

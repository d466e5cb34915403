# Budgets for recovery

## The problem

Only reads and puts passed admission. What the pool did about lateness grew with the shortage that caused it: late lookups went to the standby, then to a third server, and from there to every node.
A trial that merely slowed all that down helped `tight`, but also slowed the answer to real faults.

## The choice

Each rule tells a fault from an overload by something that the client already knows, so that a fault waits for no budget. The counts are from [the stories](../tests/sim/stories/reads/budgets.cc) and the scheduler's tests, with only these rules off and on.

| Rule | Why a fault does not wait | Off | On |
| --- | --- | --- | --- |
| Twenty prompt lookups earn a hedge | One hedge covers every lookup that meets the same silence | 100 hedges in 400 lookups | At most 28 |
| Twenty delivered chunks earn one | A suspect's silent chunks leave for nothing | 400 in 4,000 chunks | At most 208 |
| A chunk is kept if its rest needs under one more timeout | One that crawls still moves | | |
| No third server is asked if the standby has a mirror | A standby whose mirror is old asks the nodes itself | 645 to 943 lookups at 8 nodes, in a failover's first second | 0 |
| A server that refuses connections is left alone for a quarter of the time that it has, and at most 200 ms | The call fails at once, as it did | 707 messages in that second | Under 30 |
| The map is not fetched while two servers' answers show that it is the same | Any answer that shows a newer one fetches it at once | 19 fetches | At most 5 |
| An address is checked every 100 ms times the number of nodes, give or take half, and not every 20 | A node that does not answer is still checked at each heartbeat | Up to 83 checks a second, at 100 nodes | At most 35 |

The price of the last is that a firewall or a certificate that breaks a running node is noticed in 30 to 90 s at 600 nodes, where it was 12. Pools of up to 13 nodes are as they were.

## What it gains

*Old* is `63604b1b`. On 32 quiet AMD cores, with five `tight --seconds 10 --warm-up 1` side by side. All runs are in [budgets.txt](../bench/results/budgets.txt).

| With [the new admission](one-admission.md), answered in % | At the usual rate | At `--rate 13000` |
| --- | --- | --- |
| No budget | 49, 46, 45 | 59, 57 |
| Only hedges of lookups | | 61 |
| Only the third server | | 63 |
| Only redials and maps | | 63 |
| Only address checks | | 62 |
| **All** | **59, 59, 58** | 67, 63, 64 |
| Old, for comparison | 49, 50, 49 | 62, 68, 58 |

Each single rule is one run, and within the spread. The host was busier during the first column.

`fleet --rate 25000 --seconds 16`, in turns, before membership was rebuilt: 29% of reads failed as it was, and **20%** with both changes. Neither recovered in the 8 s after the deaths.
That is the only clean pair. The host held the processors back in the other two, which gave 58% against 26%, and no result against 72%.

**Chunks were not the cause of the collapse of large reads.** At `slice --rate 500`, retries fell from 806 to 504 and hits stayed at 80%, and with these rules off they were 519 too. [Admission](one-admission.md#large-reads) was the cause.

## What it costs in a fault

In `rangewell-model`, with the loads of `tests/sim/load/cases.txt`, two seeds each, in ms:

| Load | Affected p99, off | On | Failures, off | On | Retries in 1,000 reads, off | On |
| --- | --- | --- | --- | --- | --- | --- |
| `throttle` | 31, 34 | 32, 33 | 0, 0 | 0, 0 | 14, 20 | 9, 11 |
| `lose` | 30, 32 | 30, 31 | 0, 0 | 0, 0 | 10, 12 | 7, 9 |
| `starve` | 34, 36 | 34, 38 | 0, 0 | 0, 1 | 8, 8 | 7, 8 |
| `pause` | 38, 39 | 39, 42 | 2, 2 | 0, 2 | 10, 10 | 9, 9 |
| `peak`, all reads | 41, 42 | 40, 43 | 0, 0 | 0, 0 | 4, 5 | 2, 3 |

**`failover` and `limp` had no valid run on real processes** until [later](timing-one-view.md). Six at once were too many for the quiet machine: `failover` did not finish, and `limp` was short of processors, where the new client failed 67,000 to 68,000 reads and the old 52,000 to 53,000.
With 12 hosts, side by side on shared cores, `failover` failed 103, 57 and 101 reads against 18, 44 and 193 as it was, and `limp` 1,823, 1,343 and 1,571 against 1,204, 1,191 and 2,759. Most of those runs warned of lag. One `limp` on each side, of all these, broke `repairs_needed`.

## Not built

- **Servers that decide who may canvass.** The rule is the client's. A standby with no mirror and the third server may still both ask the nodes, as during a cold takeover.
- **A budget for the rounds of a lookup** that is told to wait. They already back off.

## A bug on the way

A tester, a model, restarted a key's owner and standby while the ledger was down. The third server asked the nodes, but the client gave up on its first answer. It now tries for 100 ms.
The story is `ButAThirdServerAsksThemIfTheOtherTwoRestartWithoutTheLedger`.

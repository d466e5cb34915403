# The model of halting and `recover`

## The problem

Servers repaired their own logs, and each rule for that [brought new bugs](doubt.md). The plan was that a server only halts, and that `rangewell recover` writes the next generation.
A prototype of that had a `recover` which took one instant. So nothing had shown what happens when it stalls, crashes, or races with servers, polls, nodes and another `recover`.

The model in `tests/model` now has those steps, in place of the repairs, holds and gaps. It also has kept memory, resignations and clones.
Seeds on older pages of this journal need the model of `af5ea743`.

```sh
make test-model
build-model/metadata-model trace 50000205 NoNewRuns    # one counterexample, told
```

## What is modelled

- **Halting.** A server does nothing but poll while its ledger is empty or has another identity. It halts for good, and says so in the map, if the log is damaged, lacks a node's mark or the server's own last entry, or a node is of a generation that the ledger does not know.
- **`recover`** reads the map, asks each server, calls each node, plans, claims the ledger, fences each server, calls each node again, plans again, and writes the map. Each of those is a step, and it may stall for 45 s or crash at any. Two run at once, also on sound pools.
- **A new generation's log** begins with one nameless view. So changes and misses wait for a lease, and then leave tombstones for any latecomer.
- **A node of an earlier generation** stays out until the map admits it: as proved, kept or dropped.

## What it found

Each was in the first design, and the model has each mend. The seed fails without the rule.

| Story | Mend | Rule, seed |
| --- | --- | --- |
| One `recover` stalls while another finishes. It then hears of the new generation, and fences that. A sound pool halts | Read the map again between the plan and the fence. A fence names a number, so that a late one does nothing | `RereadBeforeFence` 50000053 |
| X is alone in its newest view. The others serve, witness a remove, and crash. Their new runs answer, so the operator truthfully confirms that no other nodes have served. The removed object is read | No roll is full while a node that answers lacks a mark that was given to its own run | `NoNewRuns` 50000205 |
| After a wipe `recover` hears only an old, empty node, and writes a lower number than the lost one. Removes go on. The later generation's nodes return, with a full roll of their own | No roll is full while a node that answers is of another generation | `NoOtherGenerations` 50000052 |
| Two histories pass for one, since a mark is older than the newest mark's history reaches | `recover` counts such a mark as another history | `ForgottenIsApart` 50003205 |
| After `forget absent` or an overflow, a latecomer that the operator keeps is reset as a stranger | Until its first lease, a kept node is judged only by the tombstones | `KeptIsNotJudged` 50000010 |
| `recover` stalls before it writes. The ledger comes back, the servers restart, a key is removed, and the ledger is lost again. Two empty ledgers look alike, so the guard passes | Write a claim before the fence, and guard the map's write by it | `ClaimBeforeFence` 50000686 |
| A cloned original is struck off once its clone has caught up. It returns, and is reset | An old run stays absent until an operator or an overflow strikes it off | `ReplacedStay` 50000013 |

Two more were seen before they ran. The fence stops polls, so a `recover` that fenced first and then found no proof would end the reads, and the leases that were its proof (`LookFirst`).
And the prototype's wait of 11 s held up leases too. The nameless view holds up only changes and misses.

## A new run, and the closing of a view

These two runs look alike to an owner, and need different answers.

| One of a view's two servers is silent, and new runs state its members' seats | If a new run counts towards closing the view | If it does not |
| --- | --- | --- |
| The server is dead, and the nodes have crashed and restarted | Changes go on | They wait for the outage limit, or for `forget` (`ExcuseRestarts` 50000117) |
| The new runs are clones. The originals are with that server, beyond a partition | A removed object is read (`SeatsCloseNothing` 2415) | Right |

The model takes the last column, which costs time and no answer. **That wait is an excuse which the checker did not have before.** It is the only one that grew.
The product takes the other column, so these runs do not cover its closing of views. [The model of one view](membership.md) has the product's rule, as `SuccessorsClose`, and no clones.
A server that runs again at its address still counts, so a restart of the whole pool waits for nothing. A clone of a server is not modelled.

## What the checker forgives

| Before | Now |
| --- | --- |
| A version, if the ledger went back or was restored, and the protocol noticed nothing | Only if its files went back in place, and no node in touch, nor the owner itself, knew better. The excuse ends when a witness is admitted, or answers `recover` |
| A version whose end no earlier keeper had witnessed | Nothing. The model's operator confirms a roll only if that is true |
| A whole run, if two ledgers confirmed two owners | Nothing, but see `OldLedgerIsGone` below |
| A replica that stayed held after a fork, or after a keeper's death | Nothing. Every surviving replica is readable in the end, unless an operator dropped it |
| | A version on a node that an operator kept, if an earlier generation ended it. One that the new generation ended, only after an overflow or `forget absent` |

A witness whose mark is older than the log's history reaches does not end the first excuse. The model's history has 2 to 16 epochs.
A halt fails the run unless the ledger has had a fault since the last `recover`, or an earlier fault hid a generation with that number or a higher one.

**One assumption:** the old ledger is gone when `recover` writes to another. If it lives on, a server that restarts on it can serve the nodes that missed the recovery (`OldLedgerIsGone` 50000089).

## Runs with every rule

No violation in 150,000 runs, 25,000 from the start of each of the six kinds. 73,000 had a fault of the ledger, and 1,958 an excuse for an unseen rollback.
`recover` wrote 60,876 generations by leases alone, 40,717 after a full roll call, and 31,762 with an order. It refused 156,855 times, crashed 62,464 times, and gave 22,387 later orders.
The mends were found on these seeds too. Another 150,000, from 1,000,000 above each start, then passed at their first run.

## Is each rule needed?

| Without the rule | Rules, and their first seeds |
| --- | --- |
| A wrong answer | `Identity` 50000166, `Witness` 50000004, `OneWitness` 10000095, `MemberWitnesses` 50000014, `CheckLateMarks` and `MatchHistory` 50000299, `ServersRemember` 50000941, `ForgetOldViews` 50000212, `EarlierStayOut` 50000003, `NamelessView` 50000000 |
| The same, in `recover` | `NeedsProof` and `EveryMember` 50000003, `EveryServer` 50000161, `Fence` 50000321, `RollAfterFence` 50000069, `GuardedMap` 50000050, `OneHistory` 50000299, `Confirmation` 50000095, `AboveFloor` 50000004, `NoProofForDrives` 50000024, `LatecomersOfThatRoll` 50000308 |
| The same, with runs | `NewRunProvesNothing` 50000002, `ResignEndsLease` 50001382, `ResignUntilBack` 10000377 |
| A loss | `Checksum` 50002630, `CheckMarks` 50000032, `AwaitUnnamedDrives` 50003112 |
| A sound pool halts | `EarlierHaltsNothing` and `OnlyIfHalted` 50000000 |
| Reads stop, or the pool does not come back | `HaltedPolls` 50000000, `LookFirst` 50000477, `HaltInMap` 50000032, `LaterNodeHalts` 50000052, `GenerationIds` 50000785, `LeaseProves` and `NumberAboveAll` 50000019 |

These have no counterexample:

| Rule | Seeds tried | Verdict |
| --- | --- | --- |
| `ViewBefore`: the members of the view before must answer too | 25,000 | It guards only against a false confirmation. With an operator who always confirms, 17 of 3,000 stories go wrong with it, and 81 without |
| `CheckpointAtStart` | 14,000 | Needless, and free. No label of the new generation is older than its start |
| `FloorInContains`, `FloorToEpoch` | 25,000 and 8,000 | They served the repairs, and can probably go |
| `ExactState`: an admission names the stamp too | 45,000 | It would matter only to a node that is synced in another history between the order and its entering |
| `MarkInLabel` | 45,000 | It can only narrow the unseen rollback, and the search never showed that it does |
| `ResignEndsView` | 45,000 | By reasoning it is needed: a poll could renew a node that the owner has counted as gone |

A lease of a lower generation needs no rule of its own, since it already means two histories. Nor does a generation need its parents' ids.

## What it cannot express

Several shards, pool ids, quotas, and `init --replace`. A node with both memory and a closed drive. A log that is missing from a sound map. A copy of a running process, which has its original's run.
A server's own count of writes, so the model notices fewer rollbacks than the product should. And time: whether a lease outlasts the gap between the fence and the first new lease.

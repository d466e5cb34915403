# A review of the last changes, and of the sorting

A model that wrote none of the code read the changes from `97b29f29` to `5df2003c`, the [sorting of the known issues](sorting-the-known-issues.md), and the tests that had changed. It built nothing, and ran a few resizes on loopback.

It found no new loss, wrong answer or use of freed memory. It found an old stall, and three bugs that had been given another name. *Run* below means that a script showed it, and *read* that only the code did.

## The code

| | Finding | Shown by | Outcome |
| --- | --- | --- | --- |
| 1 | **A resize in a full pool that takes many puts gets nowhere.** Puts refill the room that moves have made, and the passes repeat while anything has moved | Run. Three full nodes of 128 MiB had objects of 30 kB, and a writer paused 1 ms between puts. A resize to 16 MiB timed out after 45 s with no memory given back. It had moved 5,813 replicas, more than the node holds, and 5,336 at `97b29f29`. With two replicas it timed out too. With a pause of 20 ms it took 0.4 s | A known issue |
| 2 | A resize waits a minute for a silent node with room. But it does not wait for one that reaches the meta servers and has missed five checks of its address | Read | `draining.md` says so |
| 3 | A comment said that a node keeps nothing between a resize's steps | Read | Corrected |

| Suspicion | Why it was wrong |
| --- | --- |
| A resize that begins again at each new replica never ends | Run. One full node under the same puts was done in 0.2 s, as before |
| A paused node misses enough checks to count as having no room | Run. With the others paused for 25 s, the resize waited, and dropped nothing |
| The steps that keep a node shrinking evict, since they set no listing | The default listing is `LAST_COPIES` |
| Mending ends a pin that a client has just made again | One call at a time pins a key, the owner notes it as that call ends, and a repeat reads the note afresh |
| The mender or its notes outlive the index, whose serials then repeat | All end with the shard's epoch |
| Packing runs on a queue that has gone | Only a server's own parts share its open entries |
| A shared check of an owner refers to a connection that has gone | The router frees none before it ends |
| The store's split changed a lock, or an order of destruction | It takes the store's lock in the same 112 places, and the room's in the same four. The parts lie where their state did, before the relays, leases and disk |
| The one HTTP client changed a deadline or a limit | Both are as they were. The guard's 8 MiB was the parser's default |

## The sorting

The rule was that a loss or a wrong answer which a design could remove stays a bug, and that an assumption needs two runs that the pool cannot tell apart.

| | Verdict |
| --- | --- |
| Promises 1 to 23, and what is not promised | The same words |
| The four new assumptions | Confirmed. Each has such a pair of runs |
| The limits | Confirmed, but for the two below |
| The two deleted entries | Confirmed by reading. Heartbeats have their jitter, which was not measured |
| A client of two pools, in `failures.md` | Its sentence is weaker. The old one contradicted a known issue, and the new one is true |
| **A remove whose only witness never served** | It had gone under the assumption on what an operator confirms, whose question was widened for it. [A design removes it](bugs/two-runs-of-the-model.md#a-witness-that-never-served) while a meta server survives |
| **Tenants share the room for clears of prefixes** | It had become a limit. One tenant harms another, and a share for each would end that |
| **A pin whose holders crash** | It had become a limit, which named only a crash of the owner. Any change of owner will do, and it breaks promise 20 |

All three are known issues again, since `3991d982`.

## Tests that changed

Since `97b29f29`, the changes to existing unit tests, stories, checkers, planted bugs and the audit only follow new names and pages. The example in C++ is built from its own folder, with the same check of its output.
`faults_on_one.sh` and the test of the documents are stricter. The stories of suggested nodes went with that feature, in `614e61ac`.

These are not simply as strict. The first four are older, and [the last review](review-of-the-cheaper-calls.md) passed over them or said less.

| Change | Judgement |
| --- | --- |
| `ANodeAndAnHeirExchangeAFewMessagesHoweverManyShardsMove`, in `8aa1ee2f` | **Tighter in its numbers, and narrower in what it counts.** It allows under 7 messages for each node, where it allowed 8, and 110 bytes for each shard, where it allowed 230. But it counts only four kinds of message, and none of the bytes that the heir sends. Half as many shards move. A message for each shard would still fail it |
| `ANodeWhoseRollNeverArrivesIsWaitedForOnlyOnce` allows 6 s, and not 4, since `a52f1790` | **Looser,** and that commit gives no reason. One wait of 3 s and four of 0.25 s come to 4 s, so the old bound had no slack. A second whole wait still fails it, which is what its name says |
| `fate_watch`, in `7a25b235` | **Looser, by little.** It newly accepts *removed* for a version that had already ended when a remove began. For any other it always took a later remove as proof, even one that found nothing. So it checks less than promise 21 says |
| The model's three witnesses, in `d7411c39` | Its checks were the same. But that form was chosen because the one closer to the product failed two seeds, and both were real. `721c3ce4` has put the closer form in |
| The model's rule `AsksWhoWasUp`, in `721c3ce4` | **It assumes more.** No check changed, but the model's operator now refuses in the run that failed. So that seed passes by the operator's knowledge, and the bug stays listed. The other seed passes by a real fix |

## Not covered

- Nothing was run under a sanitizer, and no test was run with its fix taken out.
- Pins, the kept disk, the pacing, the hedges and the admission were only read.
- The splits of the command line and of the Python module were not read. The store's was compared line by line with a script, and read only in part.
- Of the manual, only the README, the known issues, the limits, the guarantees and the failures were compared.
- The final figures, checks and runs on separate machines came later, and so did anything that they call open.

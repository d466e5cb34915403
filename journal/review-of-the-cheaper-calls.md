# A review of the cheaper calls

A model that wrote none of the code read the changes from `1a4e36f1` to `f69802ce`: the tests and promises that changed, and the protocols of
suggested nodes, resting streams, takeovers, packed entries, prefixes, pins, resizes and the bf16 code. It built nothing. It ran a few scripts against pools on loopback.

It found one loss of objects, and no wrong byte or crash. *Run* below means that a script showed it, and *read* that only the code did.

## Findings

| | Finding | Shown by | Outcome |
| --- | --- | --- | --- |
| 1 | **A resize evicted last copies while another node had room,** if that node was in the same domain, as all of a host's nodes are by default | Run. Two nodes of 128 MiB in one domain had 100 objects of 1 MiB, with one replica. Shrinking one to 16 MiB lost 34, with 78 MiB free on the other. A drain lost none | Fixed in `7a25b235`. The same script then moved 36, and lost none |
| 2 | **One tenant's clears of prefixes took all of a shard's 64 jobs.** There had been one job for each namespace | Run. Beside 300 such clears, with one shard and 30,000 keys, another namespace's clear took 0.8 to 8.1 s, or timed out at 10 s. Alone it took 0.03 s | Fixed in `7a25b235`, with 4 jobs for a namespace. It then took 0.10 to 0.12 s |
| 3 | **An engine of `af5ea743` that meets a coded object suspends all its saves** for 0.5 s each time, and advises removing the object | Run, with that release's package. The next save, of an unrelated prompt, failed | Not fixed. The changelog now says so, beside the setting that avoids it |
| 4 | A hand-over could undo an unpin. A leaver reports its pin, an unpin goes to every holder, and the owner then pins the others again | Read | Fixed in `7a25b235`, with no test |
| 5 | Beside a receipt of `1a4e36f1`, every folder's tombstone was kept, and none was refused. Enough erasures would fill the log, and stop every change that needs a tombstone | Read | Fixed in `7a25b235`, with no test |
| 6 | The receipts' model allowed a log of 14 where it had allowed 8, also in the three quarters of its seeds that have no prefixes | Read | Restored in `7a25b235` |
| 7 | The engines' harness took any word for an identity, and a test no longer checked an engine that had not asked for the connector | Read | Restored in `ff709ec5` |

## Tests that changed

With 6 and 7 mended, none that existed at `1a4e36f1` was found less strict.

| Change | Judgement |
| --- | --- |
| `AParentOutlivesItsChildren` has one node and one replica | Its workload did change. It now requires four parents to outlive the last child, where it required one. `AParentOutlivesItsChildrenAmongManyObjects` is unchanged, and still has several nodes. No test now has a chain among several nodes of only twenty objects, where placement can use the lead up. It was not run with the lead taken out |
| The simulator is not run under TSan | Nothing is lost. Its `pthread_create` aborts, so it has one thread. The unmapping thread, which was its only other, runs under TSan in the cluster tests |
| `ADrainDoesNotEndOnAReportFromBeforeARestart` puts for 1.5 s, and not 100 times | That is only its setting-up, and it still ends before the old report does |
| The metadata model needs only a few witnesses of an epoch's first entry | It follows the product. Its checks are the same |
| `repair_watch` takes a resize for a drain | Only the new seeds resize |
| Every simulated server packs all its entries | Stricter: any pointer that is kept too long now dangles at once |
| The router's test left `test_examples.py` | The example was rewritten, and `test_prompts.py` runs it |
| `test_reset.py` passes over `kv/models/` | An engine puts those again by itself. All state must still go |
| Six planted bugs have new text | Each plants the same fault |

Two new checkers are looser than their promises:

- **`pin_watch` forgets every pin once any node has broken one,** and does not ask whether that was needed. So only stories check the second sentence of promise 20.
- **`fate_watch` was widened after seed 528 failed.** The replay shows that the checker was wrong: a remove had just returned *true*. But it now accepts *removed* after any later remove, even one that found nothing.

## Promises that changed

Promises 1 to 18 have the same words. These grew weaker, and the documents say so:

- A read no longer waits for a put that has begun, if that asked for no nodes.
- A put of a key that exists can make a full node evict. Promise 2 says that such a put changes nothing, so this is a known issue.
- In a pool of over 32 nodes, a server may notice a cut link 3 s later. With over 128, a client that is cut off from a key's owner and standby gets no answer for 4 s.

One is out of step. Promise 6 says that an owner which hears no node takes none for silent, and `NodeInfo::succeeded` that it never hastens a miss.
`Roster::SilentForALeaseAt` now counts that time once another run has answered at the address. The holder has still been silent for a lease at every server, so the promise's first sentence holds.

Each entry that left the known issues has a fix and a story, or has since been timed. For three of the audit's scenarios, their author reports one passing run each, which was not repeated here. One of them took 25 s of its 26.

## Suspicions that were wrong

| Suspicion | Why not |
| --- | --- |
| An `Entry*` outlives the packing of its entry | A retirement's entry is not live, a ticket or the agenda keeps its entry open, and the canvass's index never packs |
| A feed sends an index that is being freed | It shares the index, and only one with no other user is freed in parts |
| An inventory ends on a broken stream | The attachment has ended before the order's callback runs |
| A reused batch of lookups is changed while it is sent | `Router::Call` never answers inside the call |
| A shared response overtakes a refusal or a loss | Any other message queues the draft first |
| The decoder leaves its buffers | Of 1,500 forged objects, 542 were refused at the match, 528 at the load, and 430 decoded. None crashed it, or wrote beside its pages. That run had no sanitizer |
| A made-up token opens the prompts service of a pool that has no secret | A client with a token refuses such a pool. That was run with the client, and not through the service |

Every new message has a right and limits on its fields. Reasons and pins go by the qualified key, and `plan` shows only totals and the namespaces that the token names.

## Not covered

- No stored log of an earlier release was opened. The code for one was only read.
- Resting streams, takeovers and a server's threads were only read, and nothing was run under faults.
- These were not read: the new models of puts and rests, most new stories, the engines' self-checks and accounts, and the commands' code for pins and plans.

# Sorting the known issues

**The problem.** At `97b29f29` the known issues were one list of bugs, policies and impossibilities, so a reader could not tell which were which. They were a third of the README, in the code's own words.
`git show 97b29f29:docs/known-issues.md` has that list, with a link from each entry to its history. A model sorted it, and ran none of its tests.

## The rule

| Class | An entry goes there if | Page |
| --- | --- | --- |
| Assumption | A reviewer who wrote none of the code has already found two runs that look alike to the pool and need different answers | `docs/guarantees.md` |
| Limit | It breaks no promise, loses no object but as the promises say of eviction, gives no wrong answer, and was chosen | `docs/limits.md` |
| Bug | It is anything else. That includes every case in doubt | `docs/known-issues.md` |

The reviewer, a model, had classed the entries of `af5ea743` as (a) harm after one fault, (b) harm that needs a lost ledger or a clone, (c) policy or availability, or (d) impossible. Its class is given where it had one.
It would have moved all of (c) to the limits. Here a stall or a refusal that nobody chose stays a bug.

## Moved to the assumptions

| Entry | Review | The two runs | Test or history |
| --- | --- | --- | --- |
| A removed object returns if the ledger goes back in place, and all who knew are gone | d | All but X crash, and X must be served; or a remove came first, and the ledger's files were then rolled back. The row was there already. **Its second half, the overflowing history, stays a bug** | `ABackupOfAnEarlierPoolIsStillServedIfEveryNodeOfTheLaterOneIsGone`, [lost-ledger.md](lost-ledger.md#what-cannot-be-won) |
| A client with two pools and no id uses the wrong one | d | The silent address is a dead server of the pool that answers; or it is the client's own pool. New row | `test_a_client_that_hears_a_second_pool_late_uses_neither` |
| An outdated quota returns | b, d | The quota was changed, and all who knew are gone; or it never was. New row | `ButOneStillReturnsIfAllThatKnewBetterAreGone` |
| A repair takes a spare just after its keeper was cut off | d | The cut comes just after the keeper's yes; or it never comes. Promise 14 has the second. New row | `ARepairStillTakesASpareWhoseKeeperHasOnlyJustBeenCutOff` |
| Code in an engine's process changes the model unseen | d | No check sees a write between two checks. New row. It was only in the README, and keeps a line there, since it gives wrong tokens | `test_so_is_code_that_finds_the_weights_without_asking_the_worker`, [its history](bugs/weights-changed-unseen.md) |
| A process that gets no processor ends its calls late | d | No code runs. The row was there already, and the details are in the limits | `test_a_call_ends_in_time_in_a_process_that_gets_no_processor` |

The four new rows narrow what the guarantees cover on paper. Each was a known issue before, so no behaviour has been newly excused, and no checker changed.

## Moved to the limits

| Entry | Review | Why it is no bug | Test or history |
| --- | --- | --- | --- |
| A new object is evicted first if all others are being read | c | Promise 15 demands it | `ANewObjectStillGoesFirstIfAllOthersAreBeingRead` |
| Pinned objects are neither repaired nor drained in a pool full of last copies | | Promise 11: a copy never evicts. The rest of that entry stays a bug | |
| What is held or stays out does not count against a quota | b | A quota counts the memory of nodes that serve, as `tenants.md` says. Counting the rest would evict served objects for it | `ButItsNamespaceStillExceedsAQuotaByWhatIsHeld` |
| With no node up there is no *miss* | d | Promise 6 says so. A miss would be wrong in a cut | `test_an_object_becomes_a_miss_when_every_node_is_silent` |
| A put is *unavailable* early if a node and the owner die in its commit, or its `ttl` has no date | | Promise 3. A retry could undo a remove | `APutThatADeadOwnerHadDecidedStillGivesUpIfAHolderDiesToo`, `APutWhoseDateNobodyKnowsIsNotAcknowledged` |
| A remove waits for a holder that only other servers reach | | Promise 5 demands it, and `failures.md` has the 16 s | `ButOneThatItsOwnerHasSyncedSinceDoes` |
| Lookups are limited while an owner and its standby are both gone | | The pace is chosen, so that asking the nodes does not swamp them | [budgets.md](budgets.md) |
| A lost ledger stops puts until `recover`, and what returns later needs an order | b, d | That is the design: the pool halts in place of guessing. Nothing is dropped without an order | `ANodeThatSleepsThroughTwoWipesAndNoChangeKeepsItsObjects`, [lost-ledger.md](lost-ledger.md) |
| Every put waits for the ledger while a node with disks is away | c | It is the chosen price of one checkpoint, and costs only time | `PutsStillWaitForTheLedgerAfterATakeoverWhileOneIsLeftOut` |
| A put is *busy* while its client's reads are refused | | Chosen: [reads come first](reads-first.md) | |
| A client that only writes does not give way | | The edge of that policy. Nothing is lost | |

## Still bugs

| Entries | Why they stay |
| --- | --- |
| Two clones of a running node; clones of a quarter of the nodes; the old ledger after a recovery | Wrong answers. The assumptions already exclude them, but no reviewer has shown that every design must fail |
| The overflowing history; a remove whose only witness never served | Wrong answers. The review has a design for the first, and the second is not traced |
| A remove says *false* for a held drive, or for over 4,096 silent keys | The owner knew, and forgot. Only the case of a cold takeover is impossible, and promise 7 has that |
| A node that fails with every meta server; a restart with less memory; a pin that a holder missed | Losses that a design could prevent |
| A copy of a disk that is 15 s old; a drive that is taken out at an upgrade | Losses. The review calls an old copy impossible, but the manual says half a minute |
| A node that returns after its address was taken | Promise 10 wants no operator for it |
| `put_many` with attributes; a thread stopped in mid-copy; a fork; a GPU's kernel; SGLang's matches; an exit handler | They break promise 8, or a timeout. A new assumption for the fork or the GPU would weaken it |
| Slow takeovers among millions of objects; a restart's stall of 3 s; a read that does not wait for a restart; *unavailable* during a slow remove; a node paused in a commit; a put evicted in its commit | Nobody chose them, and most contradict `failures.md` |
| Evicted keys behind cut links; lost large packets | Outages that a design could shorten |
| Expelled servers without a ledger; stalled backups; *invalid* after a recovery; a drive that makes its node unproved | The same, or the wrong error |
| A hung drive's room; a slow drive's start; a drive that returns as the ledger fails; the drain beside another's absent disk; a drive added at an upgrade | The review has some as (c), but nobody chose them |
| A namespace over its quota in a pool with disks | The review has (c), but it contradicts `tenants.md` |
| A starved pool; the largest benchmarks; TLS clients that start together; idle connections | They serve less than they could. The benchmarks' figures are now only on the pages of figures |
| Tenants share the room for clears of prefixes; a hostile local client; a taken socket's name; views in lent slabs | Harm to others |
| Not `serving` after a change of the map; an old client's status | A wrong status |
| `chat`'s puts; the audit's three sightings; the rolling restart that failed once; a slow drive's *busy* reads; `chaos --disks`; the simulator's failing seeds | No cause or no fix is confirmed. They are now one table |

## Deleted

| Entry | Checked by |
| --- | --- |
| Nodes that start together send their heartbeats together | Reading. It was measured at `cf6c2b8b`, where the interval was fixed. Since `08980aff` the first heartbeat comes at a random time in half a second, and each later one has jitter. It was not measured again |
| The documents contradict each other | [They no longer do](bugs/documents-contradict-each-other.md#the-last-four) |

## Changed since the sorting

| Entry | Became |
| --- | --- |
| A remove whose only witness never served | [Traced](bugs/two-runs-of-the-model.md), and still a bug. The model's other run leaves a new one: a remove just after `--keep-unproved` |
| A pin that a holder missed | [Fixed](pins.md#mending-a-holder). An ended pin that returns, and a pin whose holders crash around a takeover, stay bugs |
| `chat`'s puts that time out | A limit. They were traced to the wait of up to 11 s for a crashed holder's lease, which is chosen and is in `failures.md`. That benchmark's puts have 5 s |

## The review

Another model checked the sorting. It confirmed the four new assumptions, the limits above, both deletions, and that promises 1 to 23 are word for word. It found three bugs that had been wrongly renamed, and all three are bugs again:

| Entry | Had become | Why that was wrong |
| --- | --- | --- |
| A remove whose only witness never served | Part of the assumption on what an operator confirms | It is impossible only if the meta servers have restarted too |
| Tenants share the room for clears of prefixes | A limit | One tenant harms another, and a share for each would end it |
| A pin whose holders crash | A limit, stated too narrowly | It breaks promise 20, and two designs remove it |

## The rest of the manual

`operations.md` had 8,500 words, `engines.md` 6,700 and `guarantees.md` 5,200. A script split them and moved every link, and the text was edited only afterwards, so that the two steps can be checked apart.

The changelog had 7,900 words, of which over 150 lines listed fixes. Three of those asked something of a user, and became steps: a quota that trims at the upgrade, the engines' new identities, and `put_many`'s refusals.
It named builds by commit, which a user cannot see, since every build says 0.2.0. It now names them by what `--help` lists:

| The changelog says | Commits |
| --- | --- |
| Every earlier build | Also `63604b1b` and `1a4e36f1` |
| Without `recover` | `af5ea743` and before |
| Without `--skip-missing-disks` | `217af9ec`. `8dd86035` has the flag, and needs some of that section, so the section gives its date |

# Tests and promises that the bug fixes changed

A test that is wrong may be replaced only by one as strict, and no excuse may be widened or promise reworded to get a pass.
This checks the changes from `217af9ec` to `43e46abb`, including tests that were added and then changed in between.
The verdicts are model-labelled, by a model that wrote none of the changes. They come from reading: no changed test was run, and no remedy was tried.

## Weaker and wrong, worst first

| What | The change | What restores it |
| --- | --- | --- |
| `test_an_object_over_a_quota_that_has_just_been_set_is_refused` (`ddc5f7aa`) | The fix can lose its race, so the successor accepts a stored put, and tries 20 tenants, not 60. The refusal is still promised, and the open bug has no test | Keep the successor. Put the old test back in `tests/known`, unchanged, with `known_issue(certain=False)` |
| `docs/tenants.md`, quotas after a wipe (`37f48048`) | The promise now excepts 11 s, or 10 minutes while a meta server is gone. That fix caused the lapse, which is an open bug | Replace the sentence "It is enforced again..." with a link to the known issue, and give the 11 s there |
| Promise 7, a remove's *false* (`e331f52d`) | It is now allowed whenever the holders fall silent. [The proof that no fix exists](bugs/remove-says-false-for-a-silent-holder.md) covers only an owner that never knew the object. `client.h` and `remove` still say "True if the object was there" | Limit the sentence to a cold takeover, and list that case in the known issues |
| `Pool::HandOver` in `tests/sim/pool.cc` | It now excuses all that is only on a drive whose reads fail. That is the loss which the fix prevents. Nothing ever leaves `damaged_on`, so this excuse, like that of `Disks::Silence`, outlasts the drive's return | Report those replicas as `kHeld`, not as lost. In `Truth::Inherited`, take the process out of `damaged_on` if the recovered bytes are sound |
| `Pool::Stop` | It excuses a node's memory from its goodbye. That is right if it leaves for good, but a node with a held drive does not | Also require `held_drives == 0`, as `Node::SayGoodbye` does |
| `test_a_flood_of_concurrent_puts_evicts_nothing_that_a_small_tenant_uses` (`ddc5f7aa`) | The small tenant now touches its keys every 0.5 s. Protection for a second would pass, where 30 s are promised | Touch nothing until 25 s after the reads, which still allows for a slow machine |
| `ANewObjectOutlivesOlderOnesWhoseOneReadHasEnded` (`cb000e17`) | Its step went from 2 to 5 ms, along with a rule that spared reads for 250 ms. That rule is gone | `now_ += 2ms` |
| `AStalledOneKeepsNoNodeFromStoppingOrStarting` (`02266cbe`) | Its successor asserts more, but always has one drive. Two of the four seeds had a sound drive beside the stalled one | Also run it with two drives |

## Weaker but right

| What | Why |
| --- | --- |
| `test_slow_reads.py` (`529a56b0`) | It depended on the machine's speed. `PutsEvictIdleObjectsBeforeThoseInMidRead` has the same four readers and 600 ms, checks that the reads are under way, and has a planted bug. But real processes are no longer tested, and no run of the old test with the final limit of 5 s is recorded |
| The rest of `recency_policy_test.cc` (`529a56b0`) | Reads now say when they end, and a shared one counts once. A story checks both. One pause grew from 0.1 to 4 s, which is stricter |
| `test_objects_that_are_being_read_outlast_unread_ones_when_they_leave_for_a_quota` (`d8308747`) | It needed a drive to keep up. Two unit tests try 15 ages each, and there is a planted bug |
| The exit handler's test (`e4433513`); those of a failed `stat` and a full log (`60196312`) | They wait 60 s, not 3 to 10. Each bug lasted for good, and each test now asserts more. The log is full from the start, for three programs, in place of a meta server's restart |
| `test_a_node_does_not_start_while_its_sockets_name_is_taken` (`60196312`) | It asserted the bug. `test_nor_does_a_client_at_a_stopped_nodes_address` still shows that the other user gets no byte |
| `test_certificates_are_replaced_without_a_restart` (`cbf43502`) | It awaits one line, not two, since SQLite no longer has a watcher of certificates. `test_renewals.py` covers etcd's, though only with `--ledger-tls` |
| `AStalledOneCostsOnlyTheObjectsThatAreAskedFor`, and misses after 10 s, not 5, in `docs/operations.md` | Its 8 s became 9 to 13, and the checkpoint need not advance. Both are the price of losing no object, which is now asserted |
| `ALedgerThatIsMountedLateAfterARebootCostsNoDisk` (`27c7d4c7`) | Its node had no memory to keep, so that restart moved to a story in which it has |
| `docs/operations.md`: another pool's memory or disk is freed only in a pool that `init` made; a promotion takes only saved objects' memory | The old rules destroyed objects |
| Promise 15: a long read is safe until it ends, or is silent for 5 s | It loses only the second after its end |

## As strict, or stricter

| What | Note |
| --- | --- |
| `bench/check` | Unchanged |
| `Pool::Observe` | A held replica ends for the checks, and is published again when recovered. It does not enter `damaged_on`, so holding a sound drive is still a violation |
| The simulator's world and seeds | No draw was added. Most shapes now have two networks |
| `tests/model` | Each new excuse needs `planned` |
| `tests/planted` | None was removed. Some follow code that was reworded |
| `store_disk_test.cc`, `room_test.cc`, `identity.cc`, `cut_links.cc`, `wrong_ledgers.cc`, `test_weights.py` | Tests that asserted or allowed a harm now assert its absence |
| `open_doubts.cc` (`cbadbaef`) | Only the set-up changed. It asserts the same harm |
| The two tests of quotas and drains; those of OpenSSL's settings, large ranges and disk settings | Expected failures became ordinary tests, with limits no looser |
| `test_beside_a_connector_that_loads_within_a_step_nothing_is_saved_before_the_first_token` | Its successor in `test_origins.py` forbids the later save too |
| `kept_memory_test.cc`, `file_drive_test.cc`, `small_objects_test.cc`, `fifo_policy.h`, the fuzzers, `test_host_names.py`, the other engine tests and the harnesses | They follow new interfaces, or assert more |
| `README.md`, `SECURITY.md`, and the rest of the three pages above | No promise is weaker |

## What was then restored

The lead developer, a model, applied six of the eight remedies. The excuse in `Pool::HandOver`, and the stalled drive's story with two drives, are still to do.

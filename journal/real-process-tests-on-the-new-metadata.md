# The tests on real processes, after records went

The control plane without records had passed the simulator, but had hardly run on real processes. The first run of pytest had about 100 failures.
Most had one cause: `tests/cluster/raw_peer.py` still spoke protocol 7. Seven were expected failures that now passed. The rest named a mechanism that is gone.
None was a bug in the product. Converting them found one: [a log's head with a damaged key was never deleted](bugs/damaged-head-stayed.md).

## A put no longer shows that the ledger works

An owner stays confirmed for 1.75 s after its last beat, and a put writes nothing. So a put that follows a fault of etcd at once succeeds whatever etcd does.
Two tests of the guard failed for that reason, since nothing had been written that their member could forget. Others passed without proving anything.
All of these now call `outlast_confirmations()` between the fault and the put, and are otherwise as they were:

| File | Tests |
| --- | --- |
| `test_etcd_guard.py` | The four that use `put_once_it_serves` |
| `test_etcd_names.py` | `test_a_name_server_that_hangs_keeps_no_meta_server_from_etcd` |
| `test_tls.py` | `test_the_authority_is_changed_as_the_documents_say` |
| `test_ledger_mishaps.py` | `test_objects_survive_a_wiped_ledger` |
| `test_meta_faults.py` | `test_one_etcd_member_is_never_missed` |

## Replaced or deleted

| Old test | Why | What there is now |
| --- | --- | --- |
| `test_a_damaged_record_costs_no_object` (5 cases), `test_damage_that_moves_a_record_out_of_its_shard_does_not_cost_its_object` (3) | No records | `test_a_damaged_log_costs_no_object`: 8 kinds of damage to every shard's head or lists. The heads are written again, and there is one complaint |
| `test_a_damaged_record_waits_for_a_holder_that_is_away` | No records | `test_a_damaged_log_costs_no_object_of_a_holder_that_is_away`. It allows no miss once the holder is ready |
| `test_a_key_that_is_damaged_in_the_file_costs_no_object` (3) | No records | The same, for a head's key. It reads and removes all 2,000 objects, and not one shard's |
| `test_a_record_that_the_ledger_rejects_fails_only_its_own_put` | No key reaches the ledger | `test_a_ledger_that_takes_only_small_requests_fails_no_put`. A new node makes the group that has to be split |
| `test_a_server_whose_beats_land_but_whose_records_do_not_says_so` | A plain remove writes nothing | `..._whose_log_entries_do_not_says_so` pauses a holder, so that it must |
| `test_small_objects_evict_their_own_kind_instead_of_filling_the_ledger` | The limit on records went | `test_objects_whose_keys_outweigh_the_ledgers_quota_are_all_kept_even_after_a_takeover`, with the same flood |
| `test_the_oldest_records_go_first_even_after_a_takeover` | The same | Deleted. Its takeover is in the test above |
| `test_a_wiped_ledger_starts_a_new_pool` | A wipe no longer empties the pool | `test_clients_stay_with_their_pool_through_a_wipe_of_its_ledger`: the id and the object stay, and a reader with a cached placement still sees its replacement |
| `test_copying_the_old_ledger_again_mends_a_move_that_went_wrong` | It waited for the pool to be down | `test_a_move_to_a_stale_copy_of_the_ledger_costs_nothing_and_can_be_made_again` |
| `test_without_a_quorum_calls_fail_and_then_all_resumes` | Reads outlast the ledger | Two cases: the old assertions with `--outage-limit 0`, and by default reads go on while changes are *unavailable* |
| `test_an_overruled_flag_stays_overruled_when_its_server_is_the_first_into_a_wiped_ledger` | It waited for "this is a new pool" in the log | It waits for "the ledger was wiped" |

As before, the damage is done to a SQLite ledger. The checks that find it are above the ledger, and the same for etcd.

## Expected failures that pass

All six in `test_ledger_mishaps.py`, and `test_moved_ledger.py`, which moved to `tests/cluster`. The other ten in `tests/known` still fail.
Only two of those concern metadata. One is the miss with no node up. The other is a put while etcd is full, which needs beats.

## New

- `test_a_damaged_log_brings_back_nothing_that_was_removed` damages the head or the tombstones while a node sleeps through 40 removes.
- `test_upgrade.py` starts on `ledger-0.1.db.gz`, as a file and copied into etcd. The id, shards, replicas and shedding stay, and the records and registries go.
  A ledger holds no namespaces or tokens. The file came from a build of main just before the rewrite, whose ledger format is that of a42bcae.
  Its servers were stopped cleanly, since a map with members would have the test dial their old ports.

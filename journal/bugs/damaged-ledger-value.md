# One flipped bit in the ledger's map emptied the pool, and one in a record wedged its key

**How it showed.** A review of `d553a18` flipped a bit of the pool's id in a SQLite ledger, and the nodes dropped everything. With a bit of a record's digest flipped, the key could be neither read nor put.

**The cause.** Neither SQLite nor etcd checks a value that it reads back, and nor did we.

**The fix.** The map, the records and the registries end in a CRC32C of their key and value. Refusing a damaged value would still lose its object, so one flipped bit
is put right from the checksum. A map that is worse off is no answer, and a server that has that very version in memory writes it again. For that, changes to the map are
guarded by a small stamp beside it, and not by its own bytes.

**The tests.** Three stories in `tests/sim/stories/wrong_ledgers.cc` failed before, and `CellChecksum` tries every bit and every pair. The review's script now shows no harm.

**The cost.** Five bytes for each record. The ledger's format has changed: one that an earlier release wrote needs `rangewell init --replace`.

## Worse damage to a record

**How it showed.** The fix above left it open: two wrong bits in a record, or one in its key, made its object a miss at the next takeover, though both holders were up.

**The fix.** The new owner rebuilds the record from a node's inventory (`meta/salvage`). It believes the node only if the damaged bytes still show that very version and pool, to within 10 bits, so a node
that slept through a remove brings nothing back. The rest of the value, and the object's key, may be anything. Until each damaged record is mended, or its leases are over and no node has claimed it, the shard says no "miss" and takes no change.
We weighed mending two bits from the checksum, which would leave three.

**The tests.** `tests/cluster/test_damaged_records.py`. All its cases failed before. `ADamagedRecordIsNotRebuiltFromANodeThatSleptThroughARemove` holds the other side.

**Two bugs in that fix.** A review found that a remove does not delete a record whose key is damaged. If a holder slept through the remove, the next owner rebuilt the record, and the object came back.
A record under another key is now rebuilt only from a node that an owner had attached within the last lease, which no acknowledged remove can have passed by.
`ARecordThatARemoveMissedSinceItsKeyWasDamagedIsNotRebuilt` failed on five of eight seeds before.
A tester then found a node that a remove did pass by: one that had finished a repair, and was cut off before it could say so. A remove now waits for a repair's target as for a holder, so up to 11 s if that is silent.
`ARemovedRecordIsNotRebuiltFromARepairThatItsOwnerNeverHeardOf` failed on all eight seeds before, and the tester's case gave a miss afterwards.
A tester found that a record was also given up after 11 s, though its only holder was merely away. It now keeps a blank entry for the usual 10 minutes, which a remove or a put of its key ends.
`test_a_damaged_record_waits_for_a_holder_that_is_away` failed before.

**The cost.** An inventory has the digest and size of each replica, about 22 bytes more. Not measured. A record that no node claims holds up its shard's puts, removes and misses for 11 s after each takeover in that time, where it held up one key's.
A rebuilt object is never shed.

## A record that is moved or destroyed

**How it showed.** The fix above left it open. A record that damage had moved out of its shard, or whose version could not be made out, cost its object. So did a damaged key, if the shard had no owner for 10 s.

**The cause.** Such a record looks just like one that was deleted, and its replicas like those that missed the remove.

**The fix.** Each shard has a sum of its records' keys and versions, which is written in the same transaction as each change (`meta/record_sum`). If the records that a new owner reads do not make it up, the shard closes, and
believes the replica that would, or any node that is [in step](old-disk-votes.md#with-a-meta-server-failing-too). A remove takes its version out of the sum even if it misses the record. A damaged record beside a sum that is right is known to be rubbish, and no longer closes its shard.

We weighed believing nodes in step at every takeover, with no sum. Every miss and put would then have had to wait for the inventories, and damage is most often found after a restart, when no node need be in step.

**The tests.** `test_damage_that_moves_a_record_out_of_its_shard_does_not_cost_its_object`, which was an expected failure, `ARecordThatIsMovedOrMisnamedCostsNothingAfterALongOutage` and `ManyRecordsThatAreMovedCostNothingAtATakeover`. Each story failed on all eight seeds before.
`AMovedRecordIsNoReasonToBelieveANodeThatSleptThroughARemove` holds the other side. Every story and seed now ends by checking the sums.
A throw-away story destroyed a record every few seconds, among puts, removes, pauses and takeovers, and broke no check on 1,099 seeds. The audit's `damaged_file_prefix` and `damaged_file_shard` had no violation, in one run each.

**The cost.** A group of records has one more cell for each shard that it touches, so it holds as few as half as many, and etcd keeps more history. With a whole pool and etcd on three cores of a busy machine, three runs of
32,000 small puts made 5,700 to 6,900 a second before, and 5,100 to 6,500 after. What it costs an etcd that is the only limit was not measured.
A ledger from before this change has no sums, so each shard that has records closes once for 11 s.

**Still open.** Two such records in one shard, if it then has no owner for 10 s: the sum shows that some are missing, but fits no one replica. Trying sets of replicas would mean keeping every stray until all nodes have reported, and a few dozen strays
make up any sum by chance. Or one, if its holders are all silent for the 11 s: its key is not known, so the sum must forget it before any key can be removed. `TwoRecordsOfAShardThatAreMovedStillCostTheirObjectsAfterALongOutage` expects the loss.

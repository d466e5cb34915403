# One flipped bit in the ledger's map emptied the pool, and one in a record wedged its key

**How it showed.** A review of `d553a18` flipped a bit of the pool's id in a SQLite ledger, and the nodes dropped everything. With a bit of a record's digest flipped, the key could be neither read nor put.

**The cause.** Neither SQLite nor etcd checks a value that it reads back, and nor did we.

**The fix.** The map, the records and the registries end in a CRC32C of their key and value. Refusing a damaged value would still lose its object, so one flipped bit
is put right from the checksum. A map that is worse off is no answer, and a server that has that very version in memory writes it again. For that, changes to the map are
guarded by a small stamp beside it, and not by its own bytes. A record that is worse off is retired like an object with no replica, so its key can be put again.

**The tests.** Three stories in `tests/sim/stories/wrong_ledgers.cc` failed before, and `CellChecksum` tries every bit and every pair. The review's script now shows no harm.

**The cost.** Five bytes for each record. The ledger's format has changed: one that an earlier release wrote needs `rangewell init --replace`.

**Not covered.** Damage to a record's key, or to more than one bit of its value, costs that one object at the next takeover.

# Drains, repairs, shrinks and pins found no room beside plenty

**Who found it.** A tester of the storage, a model, on real processes.

**How it showed.** In a full pool with two namespaces and no secret, or twelve with a secret and `--share-memory`, a drain timed out with up to 22 replicas left, beside over 200 MiB of spares. After a death, up to 26 objects were never repaired. A shrink never got to shedding.
42 of 50 pins of a second namespace were *busy* beside a drive that was a quarter full.

**The cause.** Copies and fetches stopped giving things up once enough pages were free, though those lay in other audiences' slabs. The allocation failed, the node went on reporting the room, and the owner ordered the same copy for ever.

**The fix.** [One way to make room](../making-room.md). Looking for the same mistake found two more in puts. One that fitted beside the pins, and beside the views, but not beside both, evicted all else and was then refused. So did one that views kept from too many slabs.

**The tests.** `MakingRoom` in `tests/unit/node/making_room_test.cc`.

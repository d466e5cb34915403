# Readers kept every put out

**How it showed.** A review of `d553a18` had honest readers overlap on every object of a full node. Every put was refused for as long as they went on.

**The cause.** A pinned replica was never evicted, nor closed to further readers.

**The fix.** When nothing else can go, the least read replicas are evicted although they are pinned, and their readers are cut off, as are those of
relays that have been given up. The writer's next attempt gets the memory.

**The test.** `test_readers_who_pin_every_object_cannot_keep_their_own_namespaces_puts_out`, which failed before. The readers of relays have no test.

**The cost.** Those readers get a miss.

**What failed.** Evicting any pinned replica also took those of puts that were just being acknowledged, on 10 of 1,000 seeds.

**What is left.** Pages that were lent to a connection which then closed are kept until that read's deadline, so on the node's own host such
readers still had puts refused for about 3 s, in 6 of 8 runs. It is a [known issue](../../README.md#known-issues).

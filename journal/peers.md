# Comparing with the floor, Redis and Mooncake

## Checking answers without hiding the differences

Comparing 50 MB takes about 5 ms, a good part of a read. Done by the reader, it would pull every ratio towards 1.
So readers hand their buffers to threads on cores of their own, whose time is subtracted, and take a fresh one.
Clients in Python deliver into shared memory, and the same threads check those too. A buffer is not used twice in
a row for one object, or a read that delivered nothing would pass.

A quarter of the cores was too few: in some runs most readers were waiting for a buffer. With three in eight they
wait under 1% of the time, which every result reports as `waiting_for_checks`.

## Settings

Single turns of 1.5-2 s on a 32-core Intel machine, where runs differed by 20%. The best or the simplest was kept.

- **All** get as many server threads as the nodes have, and cubic. Redis and Mooncake have no setting for that, so
  the route in the run's network namespace sets it. Rangewell keeps two replicas, and the others one copy.
- **Floor.** Receive buffers of 256 KiB or 1 MiB were no better than autotuning. `TCP_NOTSENT_LOWAT` of 128 KiB was
  equal or better (694-724 reads/s on `full` against 687-696), and is set.
- **Redis.** One server for each node thread. The client scatters replies straight into the reader's buffer, where
  a library would copy them. Making jemalloc keep its pages and use huge ones was worse (160 reads/s on `full`
  against 277).
- **Mooncake** installs from PyPI, and needs `libibverbs1` even for TCP. On `storm`, a timer slack of 1 ms gave
  5,075 reads/s against 2,206. Segment and client processes of 8 and 8 gave 5,502, 4 and 4 gave 3,099, and 4 and 16
  gave 2,305. On `full`, 32 and 16 gave 339, 16 and 16 gave 273, and 8 and 8 gave 203; slices of 1 MiB gave 342
  against 300. It was not tuned again for the AMD machine of the published figures.

## The floor's lead on Redis

Before the design it was 2.25× on large ranges and 2.4× on small ones, with four server cores. Here it is 1.76×
and 1.62×. The difference is the number of server threads: with 32, the floor is held back by the machine (its
CPU per GB triples between 1 and 16 readers) and Redis no longer by its one thread. With `--node-threads 1` the
leads are 2.45× and 2.46×.

## The two bad choices

On `storm`'s data, reading whole objects gave 37% of the ranged reads' rate, and an object per block 10%. The
second stores only the blocks that are read, which flatters it. It made 80 requests a read, and 52 lookups, since
its 164,000 placements outgrow the cache. Each object takes a connection of its own, and that run's byte counts
came out as nonsense, apparently because the process had no descriptor left to read them with. The counters' file
is now kept open.

## `lookups` stands attributes in for checksums

Enough objects with 10 KB of checksums to defeat the client's cache would take over a terabyte. Checksums and
attributes are kept, sent and verified as one blob, so the scenario uses tiny objects with 10 KB of attributes.

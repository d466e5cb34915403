# Compact entries

**The problem.** In `many` an object cost 2.1 KB beyond its own bytes, of which the meta servers had 1.15. An entry took 455 bytes with its key and its place in the tree, and the standby had the same again, though it is sent a third of the fields.

## The options

| Design | Bytes for an owner and a mirror | |
| --- | --- | --- |
| Narrower fields, the key inline, and rare fields behind a pointer. A second, smaller type for mirrors | About 410, by counting | It changes some 150 uses of `Entry`, and every reader of an index would need to know two types. Not built |
| **Keep `Entry`, and pack the entries that are not in use** | **384** | No caller changes, and a mirror is smaller by itself. Opening and packing take time |

An entry's plain fields are one struct, which is packed as the bytes that differ from a blank one's. So a new field is carried without a line of code, and costs almost nothing while it has its default. An assertion catches a member that is added outside that struct.

The danger is a pointer to an entry that has been packed. Packing therefore has a callback of its own, and spares the three kinds of entry whose address is kept: those in the agenda, those with a repair's ticket, and those that are not live.
The first draft missed the last, which a retirement points to. The simulator's servers keep no entry open, so every story and seed runs on packed ones.

The latest 32,768 stay open. That is about all that one of `fleet`'s servers has. An entry of over 2 KB is never packed, so neither is one with a real object's checksums.

## The figures

These are from four cores of a busy machine. Trust the sizes, and only the ratios of the times.

A million entries with keys of 40 bytes and two copies, in one index, and used at random. The visits are from half a million.

| | Open | Packed |
| --- | --- | --- |
| An owner's entry, bytes | 455 | 223 |
| A mirror's | 455 | 161 |
| Finding one and packing it later, µs: owner; mirror | 1.6 to 1.9; 1.8 to 2.1 | 4.2 to 4.7; 2.8 to 3.0 |
| A visit in a pass, µs: owner; mirror | 0.07 to 0.09 | 0.32; 0.16 |

`many --objects 600000 --metas 2 --rate 500 --seconds 6 --warm-up 1 --no-faults`, one run each, of one build with and without packing:

| | Without | With |
| --- | --- | --- |
| The meta servers' resident memory, MB | 622 | 327 |
| That for each object, with all their fixed memory, bytes | 1,032 | 541 |
| All roles', for each object | 3,414 | 2,968 |
| Puts a second while filling | 9,714 | 8,463 |

**The price is about 2.5 µs for each use of an entry that was packed.** That is 3% of a lone lookup, but would be 40% of one in a large batch. It would explain 2% of a put's time, so we take the rest of that last row for noise, but did not repeat it.
A census of a large index also takes more calls of `status` to finish.

**The target of 1 KB for all roles is missed, and the servers can no longer meet it.** In this run the nodes had 2.2 KB for each object, with their fixed memory and their free pages. At five million objects they had about 0.95 KB.

## Tried, and left

- **A faster code.** We blamed the loop over bytes, and wrote one that keeps 0, 1, 2 or 4 bytes of each word without a branch ([patch](compact-entries-words.patch)). The sizes were alike, and the times the same.
- **Fewer open entries,** so that one is packed while it is still in the cache. With 2,048 or 256 a find took 3.6 to 4.4 µs, where it had taken 4.2 to 4.7.

So the time is waits for memory, probably the allocator's. Prefetching did halve a pass, from 0.6 µs for each entry.

## Twelve million objects

These are [one run each](../bench/results/large-614e61ac.txt) of `614e61ac`, on 32 quiet AMD EPYC cores. The larger is what the time allowed. It had a third of the usual load, so that the pool would not be overloaded before the kill, and its objects have 256 to 1,024 bytes.

| `many` | `--objects 2000000 --seconds 20` | `--objects 12000000 --seconds 40 --rate 10000` |
| --- | --- | --- |
| Objects held | 2,379,911 | 11,991,693 |
| The meta servers' bytes for each | 558 | 430 |
| All roles' | 1,968, where `1a4e36f1` had 2,461 in a longer run | 1,037 |
| Puts a second while filling | 30,590 | 26,700 |
| Failed reads; puts | 51%; 52%, from the first second | 18%; 16% |
| The longest outage of puts, s | All of the run | 31 |
| The host held processors back for, s | 30 | 87, in a run of 738 |

**The objects fit, but the takeover does not end in time.** Until the kill at 10 s, each second's p99 was 8 to 10 ms and no survivor's read failed. From 12 s to the run's end at 40, 560 to 8,200 failed in every second, four fifths of them as *busy*.
The server returned at 23 s, so this is a takeover and a return together. The nodes took 12.5 cores and the eight servers 6.5. We suspect the inventories, but took no profile, and no earlier build has run at this size. No read was wrong, late or a miss.
The causes were [found later](slow-heirs.md).

## Not run

`many --objects 30000000`. At that rate its fill alone takes 19 minutes.

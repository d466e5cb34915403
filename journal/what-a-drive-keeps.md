# What a full drive keeps

## The problem

A tester, a model, read the oldest half of a drive, and then put at a fifth of the drive's speed. 81 of the 256 objects that had been read were overwritten, and unread ones stayed.
Crashes cost objects that were read every 1.5 s. And `chat --disk 10` wrote 1.2 to 1.8 bytes for each that it saved.

The drive was a strict ring. Each copy that had been used since its write was moved from the tail to the head. That had three faults:

- **A move frees no room.** So in a stretch where most was read, either saves wait for the whole stretch, or they overwrite it. The rule "moves get half of the time" chose the second.
- **One use bought a whole further pass,** even one just after the save. Most such objects were dead by then.
- **A scan took the older of a moved object's two copies,** which is the one that the next run overwrites first.

## The rule

`storage/disk/retention` has all of it.

1. A copy is *wanted* if it has been used since its save, and an LRU cache of three quarters of the drive would have it. The cache stretches to any copy that is being read.
2. The log passes over a segment that is *dense* with wanted copies. That costs no write and no time.
3. From the next three other segments, wanted copies are moved before any save. Saves never overtake moves.

A segment is dense if its share of wanted bytes is over (1 + m) / 2, where m is the whole drive's share. So at least (1 - m) / (1 + m) of the segments are sparse.
Wanted objects and the new ones in those segments then come to at least 0.83 of the drive, which is over the cache's size. So what is no longer read always leaves the cache in the end.
With 1/4 + 3m/4 it can come to 0.67, and a stretch that was read once would stay for good. That was the only reason not to take it.

Gone are the share of time for moves, the flag that let them go on while idle, and moves without a waiting save.

## Options

These are from a model of one drive in 50 lines of Python, with blocks of one size. Memory is 4% of a trace's distinct blocks, and the drive ten times that. Each cell has the hit rate, and bytes written over bytes saved.

| Option | Agents | Synthetic | Verdict |
| --- | --- | --- | --- |
| No moves | 0.907, 1.00 | 0.524, 1.00 | Loses hits once a drive is under pressure, and breaks promise 15 |
| Move all that was used, and let saves wait | 0.923, 2.06 | 0.571, 1.37 | A dense terabyte would stop saves for a quarter of an hour |
| Move what an LRU of 7/8 keeps | 0.923, 2.18 | 0.570, 1.36 | The same |
| Of 3/4 | 0.924, 1.47 | 0.569, 1.32 | The same. This is what the LRU gains by itself |
| Of 5/8 | 0.923, 1.29 | 0.567, 1.28 | |
| **Of 3/4, passing over dense segments** | **0.922, 1.27** | **0.569, 1.27** | Chosen |
| Of 5/8, passing over them | 0.923, 1.16 | 0.567, 1.22 | Promises less |
| Of 3/4, dense from 1/4 + 3m/4 | 0.923, 1.22 | 0.563, 1.22 | See above |

Not built: beginning moves early enough for a long stretch, which fails if the stretch is read late. Nor passing over all segments with anything wanted, since one object in each would stop the drive.

## On real processes

`chat --disk 10 --no-faults --no-budgets --hosts 4 --node-bytes 10000000`, with `--seconds 35` for the agents and seeds 1 to 3, and 45 for the synthetic trace. The pool had two cores of a busy machine. No request failed.

| Agents | `write_amplification` | Written, MB | Of which moves | Hits over an unbounded cache's |
| --- | --- | --- | --- | --- |
| `af5ea743` | 1.65, 1.76, 1.61 | 1,079, 1,137, 1,098 | | 0.993, 0.977, 0.988 |
| **An LRU of 3/4** | **1.12, 1.20, 1.10** | 752, 823, 721 | 124, 177, 101 | 0.992, 0.985, 0.989 |
| Of 5/8 | 1.05, 1.06, 1.05 | 681, 663, 687 | 46, 47, 50 | 0.994, 0.997, 0.997 |
| Only what is being read | 1.02 | 636 | 6 | 0.989 |

On the synthetic trace the first three gave 1.13, 1.12 and 1.11, with hits of 0.977, 0.973 and 0.973. Only half of that excess is moves.

- **The aim of 1.1 is just missed.** 5/8 meets it on the agents' trace, and `SizeOfLru` is the only line to change. It was not taken, since it gives up read objects sooner beside older unread ones, which was the harm to be ended.
- These drives overstate the moves. Their largest objects are longer than a segment, so moves begin about a tenth of a pass early. On a drive of terabytes that lead is under a thousandth.
- The benchmark estimates the bytes saved from a mean size, and here by up to a tenth too many. Counted in the node, 3/4 wrote 1.23, 1.31 and 1.20 for each byte saved, and 5/8 about 1.10.
- Runs that overloaded the two cores say little. At the trace's own pace 3/4 gave 1.31 with 7 failed requests, against 1.65 with none. With nodes of the usual size and kills, hundreds of requests failed, before and after. The published run on 16 hosts was not repeated.

The tester's scripts now lose nothing. A harder form has 32 MiB of memory beside a drive of 512 that writes 50 MiB/s. 300 MiB are read, and 150 put at 15 MiB/s:

| | Lost, of 1,200 that were read | Evicted unsaved | Written, MiB |
| --- | --- | --- | --- |
| `af5ea743` | 233 | 63 | 376 |
| Now | 0 | 0 | 204 |

## Through a crash

- A scan takes the newer copy if it is sure to be durable: the label names it, or its run has begun a later segment. Both follow a flush. A later segment of *another* run proves nothing.
- Three segments are kept clear, and not two, since a crash wastes the open one.
- A label has each wanted object's *rank*, which is the quarter of the cache that it is in. At first it had one bit, as before. The test beside a model of an LRU then lost an object after several crashes:
  the order had become that of the log, which puts what has been hot for longest first in line. Exact ages would take 8 bytes an object in each label. Ranks take three more bits.

## What else it changed

- An object's fragments need no longer lie in successive segments. A scan drops a listing if one of its segments has a later start, and no longer by its distance from the head.
- A segment can stay for months, so a label's bitmaps come in pieces. Otherwise one old object would cost a bit for each later one.
- Copies leave three segments of a small drive free, and not two.
- A copy takes 913 bytes of heap, against 821, by `mallinfo2`. The allowance counts 96 more.

## The tests

`FullDrive` and `BesideAnLru`, in `tests/unit/storage/disk_retention_test.cc`. The second believes nothing that the node says about why it evicted. Its drive always keeps up, so it passes on `af5ea743` too.
Five of `FullDrive` fail there. The other three guard the new rules: a stretch must go in the end, what is being read must stay, and a moved copy may be torn.

## Limits

- A first use can come too late, if the object is already in the next three segments. The cache had given it up long before.
- Unread objects in a dense segment stay with it, and so outlive newer unread ones.
- A true LRU would also keep the last quarter. An object that was read can be overwritten while up to a quarter of the drive is older.
- Each drive has its own cache. A node's drives fill evenly, so they agree roughly.

# Trying to break the cheaper calls

A tester who wrote none of the code, itself a model, tried what landed from `1a4e36f1` to `11ae7db2`, on real processes. All runs shared six cores of a machine whose load average was 40 to 110, so no time here is a measurement.
The scripts are not in the repository.

## What it found

| | Finding | Outcome |
| --- | --- | --- |
| 1 | **Puts were acknowledged with too few replicas.** After `--replicas` went from 1 to 2 by a rolling restart, a writer of small objects kept its old count for as long as its stream lasted: 971 of 2,481 true puts, and 727 of 2,443, until the runs ended 33 s later. Each answer suggested as many nodes as the put had had, and no commit was compared with the pool's setting | Fixed in `f3d1e41d`. Then 0 of 2,461, and 0 of 2,195 |
| 2 | **A read from C succeeded and left its buffer untouched,** for `{.offset = 0, .length = 10}`, whose `count` is 0 | Fixed in `7a23f6be`. It is now *invalid* |
| 3 | A pin, a prefetch or an explanation of 65,536 keys ended 56 to 505 ms late in every call. The caller spent 50 to 80 ms making exceptions | Fixed in `f7c4cdee`. Pins and explanations were then 5 to 24 ms late, as a stat is |
| 4 | Ending a pin while a holder restarted said *true*, and that holder came back with its 30-day pin: 13 of 20 keys | The call now waits about 10 s. A holder that is away for longer still brings the pin back |
| 5 | With one of two holders paused, the prompts service named no host. It gave status 500 for a token that is not ASCII, and for a bad gzip body | Fixed in `2d66c22d`, and run again |
| 6 | In a full pool a pinned object is neither repaired nor drained. Under a quota that pins exceed, each put says *true* and is evicted at once | The manual now says so |
| 7 | A miss says `node_lost` for a put of one replica that timed out, and that no node ever published | Seen twice, before `7a25b235` changed those rules, and not in the four runs after |
| 8 | For 5 s after a shrink has returned, a put that would evict there is *busy*: 40 of 407, with two nodes. The manual says so, but the error blames "transfers under way". A second resize within a second prints the wrong former size | Open |
| 9 | A read without `fail_fast` says *unavailable* after about 0.15 s while its key is being removed, whatever its timeout. The manual names that answer only for `fail_fast` | Open. `af5ea743` does the same |

The first came from reading the diff. No run under faults could have shown it, since none changes the pool's settings.

## Calls recorded under faults

Four client processes recorded each call and its answer, while servers in network namespaces of their own were killed, paused, cut off, drained, resized and restarted. The record and the nodes' replica logs were then held against promises 1 to 8, 10 to 14 and 17 to 19,
and against three new ones: a cleared prefix stays gone and touches no other key, a pinned replica stays in memory, and a miss's reason befell the last version.
The checker caught all 18 faults that were planted in run 8's record. None of those was of the three new kinds. It believes the nodes about evictions, and judges a resize as it does a drain.

The 21 runs that started had 3,309,238 calls under 641 faults and steps of restarts. **No byte was wrong, no ended version was read, no true put lacked a replica, and no loss was unexplained.**
Each had 80 to 110 s of faults, and five nodes and three meta servers unless it says otherwise. A *stream* puts new keys, since a put that finds its key taken stops a client from following suggestions.

| Run | Build | Pool and faults | Calls | The checker reported |
| --- | --- | --- | --- | --- |
| 1 | `6eb81df4` | Disks, kept memory, a quota, 3 threads; restarts and drains | 116,839 | Finding 7. A call 58 ms late |
| 2 | | 100,000 more objects, 2 threads; meta servers, etcd and links | 137,081 | |
| 3 | | Full; restarts, stuck custodians and drains | 129,168 | |
| 4 | `2992f7b6` | Disks, two clients from about `1a4e36f1`; restarts and links | 144,443 | |
| 5 | | Did not start: a syntax error in the script | | |
| 6 | | 64 nodes, 4 servers, streams; three faults at once | 254,902 | |
| 7 | | Disks, streams; restarts, all servers, the quorum | 156,168 | A call 52 ms late |
| 8 | About `f7c4cdee` | Disks, a quota; resizes, drains and kills | 107,692 | |
| 9 | | Full, objects of up to 9 MB; resizes | 123,256 | |
| 10 | | 2 servers, 100,000 objects looked up in a loop so that the others are packed | 173,140 | |
| 11 | | Tokens and TLS, disks, streams; resizes | 250,264 | |
| 12 | | Streams; large packets lost, resets, the quorum | 167,960 | Finding 7 |
| 13 | | The ledger wiped and recovered twice | 155,120 | Finding 9, ten times. Two puts of a contested key timed out at 1 s, when a remove took up to 0.6 s. Two puts of one batch 78 ms late |
| 14 | `af24a113` | Streams, no fault, 20 s. It had 4,434 commits to 3,175 requests for nodes, so suggestions were used | 32,001 | |
| 15 | | 140 nodes, 2 threads, streams; three faults at once | 116,843 | |
| 16 | | Full, two clients of `af5ea743`; restarts | 247,146 | |
| 17 | | 64 nodes, 2 servers of 4 threads; one fault at a time | 220,490 | A call 55 ms late |
| 18 | | Disks; power, reboots, swapped and stale drives, `forget` | 105,302 | Finding 9, five times |
| 19 | `11ae7db2` | Disks, a quota, streams; three of most faults at once | 155,574 | |
| 20 | | Full, 6 nodes in 3 domains; resizes, drains and kills | 114,771 | A last replica dropped. That was right: a put that had timed out had replaced the object while its holders were away |
| 21 | | The same pool; resizes, restarts and resets | 166,608 | |
| 22 | | The same without a quota; only resizes, three at once | 234,470 | |

## Directed runs

| What | Builds | Outcome |
| --- | --- | --- |
| Upgrades by the changelog's steps, with kept memory and after a crash, while one node has missed removes. Prefixes were then cleared before it returned | From `af5ea743` five times, and from about `1a4e36f1` four times | Every key that was checked was right: all 150, or after a crash the 107 that were removed or old enough to be on a disk. The quota stayed |
| An old client that ran through each of those | | It worked in six. Two did not start, since the copy of its package was broken. One failed an assertion on a batch and a clear's count during the crash. The script then printed such counts and no longer asserted them, and a later run cleared 8 of 20 |
| One chain saved by `af5ea743`'s `rangewell.kv` and today's, in turns | `af24a113` | All loads were right. The old one cannot save past a coded object, as the changelog says |
| 299 random layouts and contents through the bf16 coder, of which 183 were coded | `6eb81df4` | Every bit came back, and no stored byte depended on an earlier save |
| Prefixes cleared while a holder was paused, stopped or on its disks. Then about 30,000 more, in a ledger of 8 MiB, and the death of all meta servers | `6eb81df4` three times | All 200 keys were right. About 60% of the 30,000 were refused for room |
| The same with a stopped holder | `11ae7db2` | All were right. 13,440 clears ran in 45 s, and none was refused |
| 300,000 objects, while threads went from 4 to 1, 3 and 2 with crashes, and the ledger was recovered | `2992f7b6` | All had both replicas at each step, and no removed one came back |
| Pins through floods, restarts, a takeover, a drain, deaths and disks | `6eb81df4` | Findings 4 and 6 |
| Resizes before restarts, with 80,000 tiny objects, with pins, beside a silent node, two at once, and with bad input | About `f7c4cdee`, and three again on `11ae7db2` | Nothing went but what the reports named. The node and an idle client gave the memory back |
| 64 nodes whose streams rest, turning over for 100 s | About `f7c4cdee` | 150 objects read 2.5 times a second kept both replicas, and 300 read every 15 s all stayed. There were 299 heartbeats a second, of 384 without rests |
| Bad input to the new commands, to Python, to C and to the prompts service | Various | Findings 2, 3 and 5. The first attempt did not start, since the script took threads for servers |

## Not tried

Real engines, a GPU, Helm, pools of over 140 nodes, separate machines, a ledger restored from a backup, and whether `rangewell plan` forecasts well. Runs 1 to 18 were not repeated on the last build.

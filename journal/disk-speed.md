# Reading from a disk at `fio`'s speed

## The problem

Small ranges reached 0.5 to 0.8 of `fio`. `rangewell-bench disk`, which now goes through a node and its clients, agreed: 0.56 for ranges of 20 KiB at any byte, and 0.64 for `full`'s.
`perf` gave the drive's one thread half of the node's time. Its largest parts were the CRC and pinning the buffers' pages, a seventh each.

## Trials

Eight readers, two node threads, 640 MiB and 1.5 s, twice in turns, on three cores that builds shared. The virtual drive's host caches so little data, so this measures processor time and not an SSD. Each cell has MB/s, `fio`'s in the same run, and CPU seconds for each GB.

| | 629 KB ranges | 20 KiB ranges |
| --- | --- | --- |
| As it was | 1,331 of 1,638, 1.20; 1,529 of 1,506, 1.20 | 535 of 1,124, 2.55; 853 of 1,417, 1.91 |
| **Buffers in reused huge pages** | 1,262 of 1,906, 1.08; 2,138 of 1,549, 0.92 | 1,112 of 1,493, 1.40; 1,206 of 1,183, 1.48 |
| Checks on the sending thread | 1,440 of 1,590, 1.06; 1,745 of 2,258, 1.05 | 907 of 1,264, 1.71; 642 of 1,321, 2.48 |
| Both | 2,230 of 1,601, 0.75; 1,999 of 1,490, 0.96 | 1,298 of 1,216, 1.34; 1,131 of 1,247, 1.60 |

Huge pages are kept. They hold on to as much of 128 MiB as was ever needed at once. Their worse runs are 0.66 and 0.74 of `fio`, so **the target of 0.9 is not shown.**

Moving the checks is not kept, although only the two together reached 0.9 in every run. By itself it gained nothing clear, it puts work on the threads that serve memory, and it changes how damage is reported.
It is the next thing to try with more cores. The commit "Try huge buffers, and checks off the drive's thread, each behind a variable" has it.

## The other figures

- `read_amplification` was 1.01 for `full`'s ranges, and 1.30 for 20 KiB at any byte: a sixth block, and the marks.
- `memory_p99_ratio` was 5 to 7, with all three cores saturated. The target is 1.25.
- `chat --disk 10`, on 4 hosts and the same overloaded cores, had 0.94 of the hits of a cache that never evicts on the synthetic trace. The agents' trace was too fast for those cores, and got 0.14.

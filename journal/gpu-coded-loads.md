# Coded loads on a GPU

## The question

A coded object is decoded on the host and then copied to the GPU ([coding-bf16.md](coding-bf16.md)). That had never run on one, and nothing checks the bytes after they are decoded, so a mistake there would be unseen.

## Tries

The build was `9103be0b`, packed for Python 3.12 with `tests/gpu` and the checks below. The commit first chosen, `ff010d06`, did not compile (`AsOf` was undeclared in `src/client/engine.h`), and `9103be0b` replaced it.

| 2027-01-10, UTC | Asked for | Result |
| --- | --- | --- |
| 20:26 | One NVIDIA H200, with 16 cores and 128 GiB | None could be started |
| 20:38 | The same | None could be started |
| 20:50 | The same | None could be started |

**So nothing ran on a GPU, and the question is still open.** Also waiting for one are coded loads behind a late write on the stream, and during the capture of a CUDA graph.

## Without a GPU

The same build ran on two cores of a busy AMD EPYC machine, under Python 3.11, with the pipeline's stand-in: a thread and `memcpy`. **This runs none of `cuda_device.cc`, and says nothing about a driver or a stream.**

`tests/cluster/kv/test_pipeline.py` and `test_coding.py` passed: 62 tests.

Four threads saved mixtures of coded and plain objects in four nodes, and loaded them into scattered pages that were contiguous, split or padded. The state had zeros, NaNs and infinities.
A quarter of the loads had a timeout of 3 ms, and the rest 2 s. Every byte of the blocks reported as loaded was compared, and so were the pages outside the load.

| Run | Whole loads | Short loads | Matched objects that were coded | Wrong, stray or over 50 ms late |
| --- | --- | --- | --- | --- |
| Calm, 12.5 s | 346 | 54 | 712 of 1,044 | 0 |
| At most 200 MiB of slabs registered, 12.5 s | 454 | 86 | 1,036 of 1,368 | 0 |
| Two nodes killed and two paused in turn, 32.5 s | 1,166 | 122 | 2,508 of 3,376 | 0 |

These ran once from a node's shared memory and once over loopback TCP:

| Case | Result |
| --- | --- |
| All 65,536 bit patterns in one coded object | Right. The comparison saw a bit that was then flipped on purpose |
| Coded pages of six sizes, from 512 bytes to 16 MiB | Right |
| Five loads of 256 MiB with timeouts of 1 to 40 ms | All short, none wrong, nothing written after the call, and at worst 3.1 ms late |
| One of two holders paused | Right. From shared memory the first load took 137 ms and the next three 28 to 30 |

A shorter rehearsal of the first table's runs, with only the second going through the stand-in, also had no wrong byte.

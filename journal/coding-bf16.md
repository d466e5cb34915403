# Coding bf16 state

## The problem

At peak the links set a read's p99, and a plain read has no pass over its bytes left to remove ([real-size.md](real-size.md)). What is left is to move fewer bytes.
An earlier trial coded one small model's exponents in 4 bits, for a ratio of 1.33, and links that much faster halved the p99. It left out the coder's time, and how a reader finds a prefix.

## What real state looks like

Three trained models ran in bf16 on 2,048 tokens (GPT-2: 1,024) of prose and of C++. Qwen2.5-0.5B and Qwen3-0.6B could not be had. **All three are small, and two are of one family.**
Larger models are said to have channels with huge values, so their worst pages may be worse.

The exponent has about 2.95 bits of entropy in all three, so no code of exponents alone with one table beats 1.46. The table gives the share of numbers whose exponent is too far below the largest of its group of 256.
Each cell has the worse of the two texts. A page is 16 tokens of one layer.

| Model | 4 bits: mean | worst layer | worst page | 3 bits: mean | worst layer | worst page |
| --- | --- | --- | --- | --- | --- | --- |
| SmolLM2-135M-Instruct | 0.03% | 0.06% | 0.26% | 5.7% | 7.7% | 11.8% |
| SmolLM2-360M-Instruct | 0.03% | 0.05% | 0.15% | 5.8% | 10.3% | 13.7% |
| GPT-2 | 0.02% | 0.02% | 0.04% | 4.1% | 5.0% | 6.1% |

`bench/engines/coded_state.py` gives the ratio of the real coder, with each state as one object:

| Model | Pages of 16 tokens | Its worst layer | Pages of one token | Pages of 64 tokens and all layers |
| --- | --- | --- | --- | --- |
| SmolLM2-135M-Instruct | 1.326 | 1.326 | 1.302 to 1.311 | 1.326 |
| SmolLM2-360M-Instruct | 1.326 | 1.326 | 1.311 | 1.326 |
| GPT-2 | 1.326 | 1.326 | 1.324 | 1.326 |

The figures are equal because no page of 16 tokens used up the room that every slot has for escapes, which is 0.39% of its numbers.

## Choices

**4 bits, and not 3.** With 3 bits and a second code of 4 for the rest, the mean would be 11.26 bits (1.42). But a fixed rate pays for the worst page, which gives 1.38, or 4% more than 4 bits do.
A layer with a few huge channels would lose more than that. This is arithmetic on the table above; it was not built.

**One slot size for each object.** The trial had a side list of escapes, which means a second range in each layer, or an index to read first. Here each page's escapes lie in its own slot, and all slots are as large as the worst needs.
The reader divides the object's size by its pages, so nothing else is stored, and a prefix is one strided range as before. The writer guesses the slot size, and makes a second pass only if a page overflows.
The cost is that one bad page makes a whole object larger, or plain. A NaN makes escapes of its group, which adds 256 bytes to every slot.

**The same keys for both forms.** The first plan put the code in the `Layout`, and so in the key. Changing the default would then have emptied every cache, and routers would have had to know each engine's setting.
Now a coded object has a mark after its ids. Older releases already refuse attributes that are not whole ids, so they miss, and never take slots for pages. Their saves fail at such an object, and a reviewer read that this also suspends their other saves. The changelog warns of both. That is the price of sharing keys.

**No shuffles.** The trial used AVX-512's byte permutes and its compress, which AVX2 and NEON lack. This format packs four quarters of a group lane by lane, so one template serves 2, 16, 32 and 64 bytes.
Escapes are rare enough for a branch and a scalar loop. In CPU-s/GB, on one busy Sapphire Rapids core, one run, with pages of 64 KiB that were not in the cache:

| | Plain form | 16 bytes | AVX2 | AVX-512 | `memcpy` |
| --- | --- | --- | --- | --- | --- |
| Encode | 0.95 | 0.19 | 0.14 | 0.13 | 0.086 |
| Decode | 0.46 | 0.12 | 0.095 | 0.090 | |
| Decode from the cache | 0.46 | 0.11 | 0.079 | 0.072 | |

So decoding costs what a copy does. It has not been compiled for ARM.

**Reads go through the GPU's pipeline.** That already cuts a read into chunks of one version, verifies each in a reused slot or in the local node's memory, keeps the deadline and reports progress.
Decoding takes the place of its copy. The simple design, to read everything and then decode it, needs memory for the whole load and writes cold memory twice.

These trials ran `full --scale 0.2 --readers 3` for two rounds of 2 s on four cores of a crowded machine, where plain reads took 0.34 to 0.41 CPU-s/GB. Differences under 10% mean little.

| Where it decodes | Chunk | CPU-s/GB | p50, ms |
| --- | --- | --- | --- |
| On the pipeline's threads | 2 MiB | 0.37, 0.38 | 20.3, 20.5 |
| | 8 MiB | 0.34, 0.34 | 17.7, 18.6 |
| On the client's thread that verified the chunk | 1 MiB | 0.39, 0.39 | 20.6, 21.4 |
| | 2 MiB | 0.36, 0.36 | 17.3, 18.0 |
| | **4 MiB** | 0.30, 0.32; later 0.34 to 0.36 | 14.9, 15.5; later 17.2 to 18.3 |
| | 8 MiB; 16 MiB | 0.37, 0.39; 0.38, 0.46 | 17.8, 19.2; 19.4, 22.6 |

I expected chunks that fit the core's own cache to win. They lose to the cost of a request. In a profile the kernel's copy fell from 42% to 23%, since it fills a warm slot, and decoding took 21%.

## What went wrong on the way

- **Small reads took slots of the ring.** Each then touched a huge page of its own, and at the start of a small `kestrel` on a crowded machine 43 calls were late. I put that down to those faults, without tracing it. A chunk under 256 KiB now uses the heap.
- **The first local loads verified their bytes twice.** The pipeline drops a view until the device has registered its slab, which host memory does not need. A test of the bytes received found it.
- **A save coded into new memory,** which cost more than the coding: 84 MB took 37 to 40 ms of processor time, and takes 32 to 33 with reused memory. Plain takes 21 to 27.
- **The decoder took the place of the host's stand-in for a GPU,** so `bench/gpu`'s rehearsal would have hung on its first put. It has a number of its own now.

## On a quiet machine

The two forms took turns on 32 quiet AMD cores, with seeds 81 to 83. The runs were shortened, to 10 s for `kestrel` with its kill and 3 s for `full`, so they do not prove a target met. None had a wrong byte or a late call.

| | Plain | Coded | Target if coded |
| --- | --- | --- | --- |
| `kestrel`: `p99_ms` | 19.6, 19.0, 19.5 | **13.2, 13.1, 13.0** | 14 |
| Its `put_p50_ms` | 29.1, 28.5, 28.9 | 17.6, 17.3, 17.6 | |
| `kestrel --hosts 60 --rate 12000`: `p99_ms` | 63.1, 53.6, 52.2 | **25.2, 24.6, 24.0** | 28 |
| Its failed reads, of 120,000 | 81, 13, 16 | 0, 0, 0 | |
| `full`: CPU-s/GB | 0.75, 0.75, 0.74 | **0.99, 0.97, 0.95** | 0.45 of Redis's and Mooncake's: **missed** |
| Its reads a second | 489, 491, 508 | 370, 387, 392 | |

Redis and Mooncake ran once, beside the first coded run of `full`, and took 1.32 and 1.26 CPU-s/GB. So coded reads take 0.75 and 0.79 of theirs, and plain ones about 0.57 and 0.59.

**I expected `full` to break even, as it had on four Intel cores, and it lost 30%.** Three quarters of the plain cost is 0.56, which is already about the target, so that would need a decoder that costs nothing.
The other 0.41 is several times what decoding takes on one core. It was not profiled. My guess is memory: 16 readers keep 200 MB of slots under way, which outgrows these processors' caches, so each byte is written, read and written again.
The next things to try are a smaller window for each read when many run, and decoding straight from the socket's buffer as each part is verified.

## Which form is the default

These ran on four cores of a crowded machine, with the forms in turns. No run had a wrong byte.

`chat --hosts 4 --link-share 0.3` on the synthetic trace, with its kills, and seeds 81 to 83. About 30% of the hit bytes had a replica on the reader's host. No request failed or was late.

| | Plain | Coded |
| --- | --- | --- |
| `byte_hit_rate` | 0.190, 0.186, 0.186 | **0.236, 0.229, 0.231** |
| `p99_ms`, of hits that are larger if coded | 25.4, 35.0, 26.1 | 23.1, 34.8, 28.8 |
| `put_p50_ms` | 10.6, 11.1, 11.3 | 7.0, 8.6, 9.1 |
| `wire_ratio` | 1.02 to 1.03 | 0.77 to 0.78 |

`bench/engines/coded_state.py`, with 84 MB of SmolLM2-360M's state. Each figure is a median of 15 in ms, from two runs, of which the second was on busier cores.

| | Plain | Coded |
| --- | --- | --- |
| A load from the host's own node | 8.6, 12.3 | **11.3, 21.6** |
| Its processor time | 12.6, 13.2 | 20.2, 24.6 |
| A load over loopback TCP | 16.9, 34.6 | 15.7, 36.3 |
| A save over loopback TCP | 29.0, 51.4 | 34.8, 57.2 |

`make bench-engines BENCH_FLAGS=--bf16` has real vLLM servers with SmolLM2-135M. Each figure is coded over plain, as a median of turns, and commas separate runs.

| | On the node's host | Over TCP |
| --- | --- | --- |
| A hit's first token, which takes about 200 ms | 0.98, 1.26, 1.00 | 1.03, 1.01, 0.97 |
| A miss's first token | 0.99, 0.91, 1.00 | 1.04, 1.01, 1.01 |
| Requests a second | 0.98, 0.81, 1.11 | 1.10, 0.75, 1.06 |

The second run was noisy: hits in vLLM's own cache, which use no pool, took from 172 to 340 ms. Decoding that prefix takes about 5 ms more of processor time, so it can hardly explain those 50 ms.
In the first run one of the coded engine's 34 answers differed from that of the engine with no pool. In bf16 the way in which requests are batched can change an answer, and that run did not record whether this one was in a batch.
So ten prompts were then answered from a coded load and from the engine's own cache, and their log-probabilities were equal to the last bit. The benchmark now counts batches apart.
In the third run three answers differed, all in batches, and two of them were of engines that do not code.

**Coding is the default.** The pool holds a third more, which gave a quarter more hits, and a hit saves far more than a local load loses. It also cuts the p99 at peak by a third or more. It is the worse form where memory is ample, and hits are local or processors are scarcer than links.

## The GPU

An H200 was asked for twice, 50 minutes apart, with the tests and the benchmark packed for it. None could be started.

So nothing here has run on one, and state on a GPU is not coded. One core encodes 7 GB/s, and a bus carries 50, so that wants a kernel. The format suits one: groups lie at fixed places, and only escapes are sequential.

Of the faults that reading had found in the GPU's path, these could be tested without one. **No gain was measured for any.**

- vLLM's loads begin before their step. `test_a_load_does_not_wait_for_the_step_that_it_comes_with` shows the order in a real engine.
- A process registers at most 96 GiB of slabs with a GPU. That the driver keeps 8 bytes for each 4 KiB is still a guess.
- `bench/gpu` times a load beside a prefill. It has only been rehearsed on a CPU.

**Overlapping a save's puts was left out** ([overlapped-puts.patch](overlapped-puts.patch), against `af5ea743`). With `memcpy` for a bus it freed the pages of two objects three times as soon, and gained nothing for five.
Its puts run on threads of Python's, so a second Ctrl-C could give pages back while one still reads them. Both puts should start in one native scope instead.

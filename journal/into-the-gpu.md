# Into the GPU

**The problem.** Users wait for state on a GPU, and the first connector got it there badly. By reading, it allocated the whole
prefix in pageable memory, copied nothing until the whole read had ended, moved each layer from Python, and made a stream for
each transfer. Nothing ordered that stream against the model's, so a save could have stored pages before they were written.

**The choice.** A pipeline in C++ (`src/device`), above the public client and below the Python package. It cuts a read into
chunks of 8 MiB, has each verified in a ring of pinned memory or in place in the host's own node, and moves it with the copy engine
and one scatter kernel. [docs/gpu.md](../docs/gpu.md) describes it.

**No figure decided it, because no GPU could be had.** Every request for a machine with one was refused. So the choices below
rest on reasoning, and the only measurements are of the same pipeline copying to host memory. The first thing to do with a GPU is
`make test-gpu`, then `make bench-gpu`, then the trial below.

## The trial that has not been run

Three ways to reach scattered pages are written, at `039f656`. Their host code passed the tests against a stand-in for the driver.

| Way | Expected to be good at | Expected to be bad at |
| --- | --- | --- |
| The copy engine into a buffer on the GPU, then a scatter kernel (kept) | Long copies on the bus, however small the pages | It needs the GPU's processors for a moment, and one call for each separate run of the node's memory |
| One batched copy for each chunk (`cuMemcpyBatchAsync`), with no kernel | Leaving the model alone | Small pages; and it needs a recent driver |
| A kernel that reads host memory | Any layout on either side | It holds processors for as long as the bus is busy |

The first was kept because it is what the design proposed, and uses only the driver's oldest calls. The other two did not lose:
they were removed, in `bbfc88d`, so that no
switch between untested paths would ship. Revert that commit and run `.venv-engines/bin/python bench/gpu/trial.py`. It takes the
three in turns, and chunks of 2, 4 and 8 MiB, and gives each one's rate and its cost to decoding.

Three more things to look at on that day:

- Whether the driver registers a sealed, read-only mapping at all. If not, local loads use the ring, and `bytes_from_node` stays 0.
- Whether registering a slab of 256 MiB holds up the model's launches. It happens once for each slab in each process.
- How long the runs in a node's memory are after days of eviction. If they are single pages of 64 KiB, batched copies should win.

## Choices made by reasoning

**C++ and the driver's API, rather than Python and torch.** A load of 2.7 GB is 320 chunks. From Python each would take the
interpreter's lock several times, against an engine whose own thread wants it all the time. The driver is loaded with `dlopen`
and compiles the kernel's PTX itself, so neither the build nor the wheel needs CUDA.

**The model's event is polled on the host.** The usual way is to make the copy stream wait for it. But the streams are shared, so
one transfer behind a long step would hold up the rest, and a copy that is queued can't be called back when its deadline passes.

**Chunks are ordinary reads.** Recovery, verification and scheduling then stay in the client, and a slot is free again as soon as
its chunk has landed. One large read with progress reports would need a destination as large as the prefix.

**A save copies a whole object before it sends any.** A put that loses a node sends everything again, so the ring has to hold it
all anyway. Sending could begin during the copy, if every path of a put knew how many bytes were ready. A path that forgot would
store stale bytes with valid checksums, and all that is gained is the time of the copy. The price is that `save_over_host` falls
below 0.9 once a put is faster than a ninth of the bus.

**Pages that were given back are never read again.** A writer that is told "exists" normally matches on and stores the remainder.
After `on_copied` the engine may have reused those pages, so the remainder is dropped. `kv.state.Lent` enforces that.

**Other calls refuse GPU memory unless they ask for it.** At first the binding let any call borrow it. `put_many` was written at
the same time, and once the two met it would have handed a GPU's addresses to the processor.

## What was checked without a GPU

**Rates, with `memcpy` on four threads standing in for the bus.** They show what chunks cost, and nothing about a GPU: here the copy
competes for processors and memory, where a copy engine would not. Two nodes on loopback, 32 cores, at `d78c5cf`; GB/s as the median (and range) of five
rounds on new data, in alternating order. To repeat it: `.venv-engines/bin/python bench/gpu/on_cpu.py`. The run is `bench/results/pipeline-on-cpu.json`.

| | 1,024 tokens (336 MB) | 4,096 tokens (1.3 GB) |
| --- | --- | --- |
| A load over TCP, through the ring | 24.8 (23.7-26.0) | 25.3 (22.3-29.0) |
| The same read straight into host memory | 21.8 (20.2-23.1) | 34.0 (30.4-38.3) |
| Their ratio (the worst round) | 1.13 (1.03) | **0.76** (0.63) |
| A load from the host's own node | 29.0 (22.3-32.4) | 27.3 (19.7-37.0) |
| A save through the ring | 5.0 (3.5-6.2) | 4.9 (4.0-6.0) |
| The same save from host memory | 4.9 (3.9-7.0) | 4.8 (3.7-5.4) |
| Their ratio (the worst round) | **0.88** (0.87) | 1.03 (0.94) |
| Pages are free after this share of a save (median) | 15% | 94% |

Two ratios are under the GPU's target of 0.9. The save's is the copy before the put, which ran at 34 GB/s. The load's was not traced: the
extra copy and the limit of 13 chunks at once are both suspects. The last row shows the weak point of saving one object at a time.

**A wrong guess that this run exposed.** Only 62% of the bytes of local loads came straight from the node. A load that met an unregistered slab gave
up on views for that object, to avoid verifying bytes twice, and so never met the object's other slabs. Now it keeps asking, and one load registers
them all. The benchmark times that first load apart from the later ones. The table is from before this change.

Six bugs were planted in turn, and `tests/cluster/test_pipeline.py` caught each: not waiting for the model's event (6 tests failed),
copying a chunk that failed its read (4), calling `on_copied` before the copies (2), releasing a view before its copy (1), chunks that
name no version (1), and going on with a save after giving the pages back (1).

The kernel assembles with CUDA 13.0's `ptxas` for `sm_90`, and its machine code was read. The driver's constants were compared with
`cuda.h` by the compiler. The pipeline's tests also passed through `cuda_device.cc`, against a throw-away library with the driver's
prototypes that copied in host memory. That found no bug, and says nothing of how a real driver behaves.

## Two more tries for a GPU

For 0.2.0 a machine with an H200 was asked for twice, 46 minutes apart, with the tests and the benchmark packed. None was free, so this code has still never run on a GPU.
A refused registration is now logged and counted. Only the stand-in driver has shown that.

## The first run on a GPU

An H200 was free once, with the code of about `0b3701a9`. The driver's calls and the kernel needed no change.

| What | Result |
| --- | --- |
| `tests/gpu` | 49 of 50 passed. The transformers model's did not run, since `blake3` had not been packed |
| Odd ranges into odd addresses, for 45 s, on a pool that evicts while nodes are killed and paused | 4,620 reads and 1,523 puts succeeded, and 3,470 calls failed, whose kinds were not counted. None was wrong or late |
| Bytes loaded | 23.1 GB through the ring and 8.4 GB from the node's slabs, with no refused registration |
| Loads of 400 MiB with 50 ms, beside kernels of 1, 11 and 45 ms | None was late. Beside the longest, all four were *busy* |
| A load from a healthy node, beside two from a paused one | Succeeded |
| A process's first call, with 50 ms | [170 ms late](bugs/first-gpu-call-late.md) |

At `63604b1b` a machine was asked for twice more, 38 minutes apart, with the tests and the benchmark packed. None could be started, so there are still no timings.

At `97b29f29` a machine was asked for seven times in 85 minutes, with the tests and the benchmark packed. The first was taken back for other work before it returned anything. The second request came too soon, and was refused at once. For the other five, none could be started.

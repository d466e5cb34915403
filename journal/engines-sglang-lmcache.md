# SGLang and LMCache

## SGLang: coarse objects behind a key for each page

**The problem.** SGLang names each page of a prompt, and its other back ends store an object for each. A request of 170
pages would look up 151 keys, which is the load on the meta servers that `rangewell.kv` exists to avoid.

**The choice.** Each batch that SGLang saves is one object, and SGLang's keys serve as the ids of its blocks. The back end
remembers which object it saw each page in (`python/rangewell/sglang/chains.py`).

**The figure.** That request looks up 8 keys, for its match, its two loads and its save together.

The plan was to rely on the chain of earlier keys that SGLang can pass. That serves a save. But a lookup in release 1.0.1 is given only the
ancestors of the last node that the engine holds, and not that node's own keys. An engine that holds a system prompt
would then never find a continuation that another engine stored in one object with it. An engine has seen that object,
though, when it loaded or saved the system prompt. So remembering is enough, and SGLang needs no patch.

For the same reason the ids are not chained again, as `Prompt.from_hashes` would do. A chain with a gap would give wrong ids,
while SGLang's keys are right wherever they stand.

To repeat: `.venv-engines/bin/python -m pytest tests/engines/test_sglang.py`.

## LMCache: an object for each chunk

**The problem.** A throw-away plug-in stored at half the speed of Redis and Mooncake, or less. The aim was to store as fast as the
better of them and to load twice as fast, at 256 KiB and 4 MiB.

**The choice.** A chunk is an object, since LMCache's keys have no parents. A batch is stored by one `put_many`, and loaded by up
to eight reads at once.

**The figures.** The aim is met at 4 MiB, and missed at 256 KiB. These are ratios of medians to the better of Redis and Mooncake;
[docs/engines.md](../docs/engines.md#lmcache) has the runs.

| Memory | Rangewell | Store 256 KiB | Load 256 KiB | Store 4 MiB | Load 4 MiB |
| --- | --- | --- | --- | --- | --- |
| Filled once, on a quiet machine | Sockets | 0.45 | 0.89 | 1.58 | 3.48 |
| | Shared memory | 0.44 | 1.14 | 1.79 | 3.02 |
| New, on a machine busy with other work | Sockets | 0.30 | 0.79 | 0.48 | 2.84 |
| | Shared memory | 0.36 | 0.94 | 1.10 | 3.97 |

Stores take the same path with and without shared memory, so 0.48 against 1.10 shows how noisy the last two rows are. Mooncake has four
segment processes, since each moves its bytes on one thread. In one trial a single process was slower at 256 KiB and faster at 4 MiB.

```sh
make bench-lmcache    # bench/results/lmcache.jsonl and lmcache-new-memory.jsonl
```

### What I tried

The trials below were on a busy machine, without LMCache, and only show a direction.

- **New memory.** My first run stored 0.5 GB/s at 4 MiB, and I suspected the plug-in. The node's time went to the kernel, clearing huge
  pages that it had never used. Redis, too, stores several times as fast once filled. So the benchmark now measures both states.
- **One read for a batch** runs on one of the client's threads. Over sockets, 32 chunks of 256 KiB took 2.9 ms as one read, 1.4 ms as
  four and 1.7 ms as eight. Chunks of 4 MiB took 14.7, 7.9 and 5.7 ms. Hence a read for each 2 MiB, up to eight.
- **Why small stores are slow.** A batch of 1 KiB chunks took 3.8 ms at best, and one of 256 KiB chunks 4.6 ms, so the cost is in the
  number of puts. Each is placed, written, committed and published, which for 32 takes 6 ms of processor time in the client, 3 ms in the
  node and 3 ms in the meta server. Redis answers one command. Moving the ledger from the disk to memory saved only 0.4 ms.
- **Four connections** to the pool, each with a quarter of the batch, were slower: 6.2 ms at best, against 4.7.
- **One object for a whole batch** took 3.3 ms at best, before the cost of an index by which to find each chunk. I did not build that.
- **Small loads.** Twice Mooncake's speed is 1.3 ms for a batch. LMCache's lookup of a batch alone takes 0.5 to 1.1 ms with any back end, and our
  fastest read without LMCache took 1.0 ms.

Redis's approximate LRU evicted chunks that the benchmark had just stored, and LMCache's adapter for Redis then hung on the miss. So
only the chunks that fill Redis beforehand may be evicted.

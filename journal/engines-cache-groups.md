# Sliding windows and recurrent layers

**The problem.** The vLLM connector knew one kind of state, that of full attention. Qwen3-Next could not start with it, and
Mistral was refused. Gemma-3 and gpt-oss ran only because vLLM then keeps every token in every layer, which for Gemma-3
takes up to six times the memory, on the GPU and in the pool.

**The choice.** Each cache group has its own chains of objects. Windows and recurrent states are saved only at the
checkpoints that vLLM's own cache keeps, and a small index chain says where those are (`python/rangewell/kv/hybrid.py`).

**What decided it.** On a trace of coding agents, checkpoints found 99.5% of the hits with 24% of the bytes stored and 17% of
the bytes loaded.

## Every block, or checkpoints

Both ran on a real pool with room for everything, for a model shaped like Gemma-3: five layers with a window to each with
full attention. Blocks have 512 tokens. Sizes are in thousands of blocks of one layer, and every loaded byte was checked. These
are counts, so each ran once.

| Trace | Window | Scheme | Blocks hit | Stored | Loaded | Keys looked up by a match |
| --- | --- | --- | --- | --- | --- | --- |
| Agents, 3,297 requests | | Every block | 880,316 | 349 | 5,282 | 12.0 |
| | 1,024 | Checkpoints | 875,642 | 83 | 907 | 24.6 |
| | 4,096 | Checkpoints | 875,645 | 115 | 1,000 | 27.0 |
| Mooncake's synthetic, 2,886 | | Every block | 77,740 | 241 | 466 | 1.2 |
| | 1,024 | Checkpoints | 69,498 | 55 | 86 | 2.4 |
| | 4,096 | Checkpoints | 69,503 | 87 | 131 | 2.4 |

The price is 11% of the hits on the second trace, and twice the lookups. A prefix that ends in the middle of an earlier
prompt has no checkpoint, so the first request to part there misses, and leaves one. A full pool should win those hits back
by holding four times as much, but I did not measure that. The replay has one group of windows. vLLM gives Gemma-3 five, and a match
asks about each group of each rank in turn, so its lookups and round trips grow with both.

"Every block" remains, as vLLM's `--disable-hybrid-kv-cache-manager`. For a recurrent layer it is no option, since a prefill
does not compute the state at every block.

```sh
build/bin/rangewell up --detach --memory 1GiB
.venv/bin/python bench/engines/replay_windows.py TRACE.jsonl --window 1024    # bench/results/engines-windows.jsonl
```

## Designs that I dropped before building them

- **Save what a finished request still owns.** That is its last window and its running recurrent state, which lies
  past any block's end and so fits no later prompt. The connector takes the pages from vLLM's prefix cache instead, and
  holds them until they are copied. A page is then trusted exactly when vLLM itself would trust it.
- **One object for each checkpoint.** Short turns would store nearly the same window again and again. The replay counts
  what that would cost: 6% more with a window of 1,024 on the agents' trace, and 56% more with 4,096.
- **No index, and a lookup at every block.** That is the flood of lookups that `rangewell.kv` exists to avoid.
- **Cut the full-attention objects at the checkpoints, in place of an index.** Mistral has no such objects.

## A model that never got a hit

Qwen3-Next passed on vLLM 0.36, and had checkpoints on 0.32 inside one process, but 0.32's server saved nothing. I first suspected our
search of its cache. The cause was in vLLM: the server checks its configuration again after laying out the cache, and on a CPU
that puts the block size back from 384 to 128. Prefills then stop at tokens where no state can be kept. The connector now
marks the size as chosen (`releases.keep_block_size`), and the tests give no `--block-size`.

## Running vLLM 0.36 without a GPU

It has no build for the CPU, and I expected to test only its scheduler. But its attention runs on 0.32's kernels unchanged,
and it has a model runner for processors without Triton, which lacked only seven kernels of bookkeeping. With those in
Python (`tests/engines/on_cpu/vllm_newest.py`) it gave the same 16 tokens as 0.32 for a seeded Llama, and it now runs the same tests.

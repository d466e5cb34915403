# The index of checkpoints did not last as long as its state

**Found by.** A tester of the engines, a model.

**How it showed.** With Gemma-3 or Qwen3-Next, 8 of 8 chats missed though all but 64 of their 7 million bytes were on disks. And in a full pool, a prompt that was loaded ten times a second missed in 66 of 150 requests.

**Cause.** A match first follows the index, which had one byte for each block. Disks take no object under 4 KiB, nor one whose attributes are over an eighth of it. And only saves touched the index.

**The same mistakes elsewhere.** Any object of state under 4 KiB, as from a small model with pages of one token, stranded the rest of its chain. A load that began past a chain's first objects, because the engine had those itself, let them age, though the next match needs them.

**Fix.**

- The index has 256 bytes for each block, under new keys. The old index is looked up where the new one ends early, and a save carries its checkpoints over.
- A small object is filled up to 4 KiB with copies of its last block, under an id that no prompt has (`kv/padding.py`). Earlier releases read such objects as they are. SGLang's tails get zeros after their bytes. No object is coded to under 4 KiB.
- A load touches the index, and a chain of which it skips the first object.

**Other ways.**

| Way | Why not |
| --- | --- |
| 4 KiB for each block of the index, under new keys, as in the tester's patch | 32 MiB for a prompt of 128,000 tokens, and stored state no longer loads |
| Padding under the old keys | An engine of an earlier release would take the object for foreign, and neither hit nor save past it |
| No index: the objects of full attention end at the same tokens | They also end every 400 MiB, and those false checkpoints would use up a match's four tries. Models without full attention still need one |
| Disks take small objects | Each keeps a record in memory that is larger than itself, and would push others off |

**Tests.** `tests/cluster/kv/test_lasting.py`. Before the fix, its first test loaded nothing for any of four kinds of model, and the second lost three of them. Both scripts show no harm.
So does a copy of the first for Qwen3-Next on vLLM 0.36, which expects 768 tokens and not 1,024, as that model's blocks give here. Four chats of Gemma-3 on SGLang also loaded all their tokens, with all 80 objects only on disks.

**The price.** A match whose index ends before its full attention does takes one more lookup, and so does each save. Engines of earlier releases do not see the checkpoints that new ones save. State whose old index has already gone stays out of reach until it is saved again.

Medians in ms of `HybridCache` with full attention and a window, in three alternating runs on a busy machine:

| | Save | Match | Load |
| --- | --- | --- | --- |
| 256 tokens, before | 3.0 to 3.9 | 0.43 to 0.58 | 0.32 to 0.42 |
| After | 3.5 to 3.9 | 0.44 to 0.55 | 0.35 to 0.46 |
| 16,384 tokens, before | 17.5 to 20.2 | 0.74 to 0.83 | 1.6 to 2.7 |
| After | 18.7 to 21.3 | 0.70 to 0.87 | 1.7 to 2.6 |

## What a tester of the fix found

In a full pool, the indexes of 12 hot prompts were all shed to one copy while their state kept two, and a node's death cost 2 of them. A touch is a use, but no read, and only reads keep a spare.
A load now also reads one byte of each of the index's objects, and waits at most 20 ms for that. It is one more round trip, which the table above does not include. The script then shows no index with one copy.
Test: `test_a_load_reads_its_index_too_so_that_a_full_pool_sheds_neither`.

The first objects of a chain that loads skip are still only touched, and may be shed like any object that nobody reads. Reading them could bring hundreds of MB back from a disk for nothing.

# An engine's identity left out files that its state depends on

**How it showed.** A review of `d553a18` retrained the language model that an Ultravox model reads from another folder, and vLLM gave
16 wrong tokens of 16. SGLang named `--quantization-param-path` by its path alone. The documents admitted two more gaps: subfolders,
and a folder above the model's that is swapped while the engine starts. A tester got wrong tokens by editing a video processor's settings.

**Cause.** Only the top of the model's own folder was read. Every other path counted as a string.

**Fix.**
- Any setting's value that leads to a file, a folder or a download from the hub is named by what it leads to as well.
- A vLLM model's `secondary_weights` are named as its own are, and the engine is refused if they can't be.
- A folder's digest covers its subfolders, and JSON files such as the settings for preparing images.
- Any folder on the way to a model that got a new entry counts as swapped if its parent changed too.

**Tests.** `test_weights.py`, `test_vllm_identity.py` and `test_sglang_identity.py` in `tests/engines`. The review's script now gives the right tokens.

**Cost.** Each identity changes once. A start reads weights in subfolders that the engine may not use, and copies that differ there don't
share. A word such as "llama" is taken for a path if the working directory has a folder of that name, which costs time and hits. An
engine stays off the pool if two nested folders above its model both change while it starts. None of this was measured.

**A folder directly in one like `/tmp`.** The rule at first spared these, since their parent changes all the time. So one that was swapped during the start
and then given an entry went unnoticed. The exception is gone, and `test_nor_are_those_below_a_folder_that_was_swapped_and_then_given_an_entry` passes.
Its cost is that an engine whose model is in `/tmp/a/model` stays off the pool, and says so, if both `/tmp` and `/tmp/a` get an entry while it starts.
The engines' tests now keep their models out of pytest's shared folder for that reason. A look at the folder before the engine reads it would be
exact for one swap, but would miss a swap and its undoing, and no connector exists that early. It was not built.

**A file that was removed.** A tester of `26227ae` removed `model.safetensors` from beside an older `pytorch_model.bin`, just after vLLM had read it, and the next engine gave 16
wrong tokens of 16. Only files that still exist were looked at. Now any entry that comes or goes in the model's folders during the start takes the engine off the pool
(`test_files_that_were_replaced_while_the_engine_started_are_not_trusted`). The cost is that a harmless new file there does so too.

**The hub's cache** was spared that rule at first, and [no longer is](hub-cache-was-trusted.md).

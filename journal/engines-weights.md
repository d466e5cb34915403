# Weights that change

**The problem.** After `reload_weights` on one vLLM engine, an untouched engine loaded its state and gave wrong tokens, and the
reloaded engine loaded state from its old weights. SGLang did the same. So did a LoRA adapter that was retrained at the same path,
and a checkpoint with 1 KiB changed between two starts, which the sample that named the weights had missed. The only guard was a
warning in the documents, and a `reset_cache` that returned False, which made `/pause` and `/sleep` fail.

**The choice.** Weights are named at the start by every byte of their files. Each connector then watches the one door by which commands reach the
model, and has a list of those that are harmless. After any other, the engine stops using the pool until it is restarted. In vLLM,
requests with an adapter don't use the pool.

**The figure.** With a load and a save stuck across the change, 3 of 5 answers differed from a plain engine's on `1739568`, in each of
vLLM 0.32, vLLM 0.36 and SGLang. Now none does. The watch adds 0.4 and 0.9 µs (two runs) to the two calls that a step makes
on vLLM's wrapper, timed around a worker that does nothing.

## Noticing a change

Only the last of these was built. The others were ruled out by reading the engines.

| Option | Why not |
| --- | --- |
| Hook each way of changing weights | SGLang has five messages for it, and vLLM runs any extension or function that a user sends. A gap gives wrong answers |
| `reset_cache`, or the engine's weight version | A reload needs neither, and every pause calls the first |
| Torch's version counters | The loaders write through `param.data`, which doesn't count |
| Digest the tensors, after each command or by samples | On a CPU, vLLM packs each linear layer into a kernel's own memory and leaves an empty parameter. Samples miss small edits |
| Distrust all commands but a list (chosen) | A gap costs hits, and the warning names the command |

A new name for the new weights would let engines that were all updated share again. But an engine's own cache and its running requests may keep
state from the old weights, and a save can't tell which pages those are. Weights from a trainer also have no files to digest.

vLLM's adapters could be named by their bytes, but a worker reads an adapter's path again whenever it has evicted it. A request could then load state
from one version and go on with the next. Sharing them needs vLLM to keep one version for each request.

## Naming files

[Tensors have since replaced files](engines-loaded-tensors.md).

BLAKE3 hashed 8.4 GB/s on one core, and SHA-256 1.75. Naming one file of 512 MiB in the page cache ran at 5.7 to 6.3 GB/s, and eight at 14 to 26 GB/s,
on a busy machine. No large model has been timed. The engine reads the files before we do, so a file that has changed since
the process began is not trusted.

## Pauses

I expected that returning True from `reset_cache` would mend pauses. It doesn't mend `/pause?mode=keep` while a request is loading, which vLLM says that it doesn't
support, and `vllm/pauses.py` deals with that. My first test of it passed without the wait for loads, because a stuck save kept the
engine busy for as long. Loads and saves are now tested apart. In one run with six clients, on Llama and Gemma-3 in both releases, 319 pauses,
sleeps and resets all succeeded, and all 1,041 answers were right.

By reading, vLLM 0.36 greets its scheduler's connector again at each wake-up, which would have built a second scheduler's half.

To repeat: `.venv-engines/bin/python -m pytest tests/engines -k 'weights or pause'`. To time the naming of a model:

```sh
.venv-engines/bin/python -m timeit -n 1 -s 'import logging; from rangewell.kv.weights import Weights' \
  'Weights(logging.getLogger()).name("FOLDER", model_id="")'
```

## What an independent attack found

Three swaps during an engine's start went unnoticed: a link to a link, a link in the middle of a file's path, and a folder that was moved and then given a new entry. Every link on the way is now checked.
The third looks exactly like new entries in both the model's folder and its parent, so that harmless case is now distrusted too, and its test was changed to say so.

# Naming the tensors that an engine loads

**The problem.** Weights were named by their files, after the engine had read them. To be sure that both saw the same bytes, we compared the times of every file, link and folder
on the way with the process's start. A download at the start, `chmod -R g+r`, or a new file two folders up each took an engine off the pool until its restart, and no metric showed it.
A hub name and a folder of the same bytes never shared. A mount over the model during the start still went unseen.

**The choice.** A plug-in wraps the model's `load_weights`, and digests each tensor as it passes. The rules about the start's time went, with the hub's cache layout and the watch on image processors
(images are now named by their tensors).

| Option | Why not |
| --- | --- |
| Digest the parameters once loaded | They are split by rank, so engines of two parallel sizes could never share. On a CPU, vLLM packs them where Python can't see them. Some are never initialised |
| Digest the files before and after the load | Before it, a download has no files. A folder and the hub's copy still differ in files that nobody reads |
| Copy each passing tensor, and digest the copy | It is exact, but models that gather their tensors first would hold the whole checkpoint in memory, once for each rank |
| Digest each passing tensor before and after the model takes it (chosen) | A file that is written meanwhile gives a name that no other engine has |

Only the last was built. Reading the engines turned up four things that it would have missed:

- Some multimodal models fetch an encoder by themselves (SGLang's LLaVA, MiMo's audio). Their plain torch parameters are digested too.
- Some tensors stay mapped. Those files are held open, and only a write to them ends the trust. `touch` looks like one.
- A rank may be given only its own experts, so the ranks exchange their digests.
- `--max-model-len` changes the state under "longrope" and "dynamic" scaling, and in Llama 4 past 32,768. It stays in the identity for those, and for models from outside vLLM.

Two gaps were left at first, and [closed later](bugs/weights-named-in-part.md): files that a text model reads by itself, and tensors that are copied on other threads.

**The cost.** Sixteen tensors of 64 MiB passed at 0.9 to 1.05 GB/s on one core and 1.8 GB/s on four, both digests included, with a load average near 90 on the machine.
No large model has been timed, and no GPU loader has been run.

**A wrong guess.** I left SGLang's `context_length` out, and two engines still differed: it copies the value into `hf_config`.

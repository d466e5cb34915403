# Two sets of weights could get one name

**Files beside the checkpoint.** Only the tensors that an engine's loader gave to the model were named. We had found one model that reads a second file by itself. A search of both engines' models for calls that open files found more:
Jina's embeddings in vLLM and Kev's in SGLang merge an adapter from another file, and DFlash reads its mask's embedding from one. Two adapters on one base would have shared state under default settings.

While a model is made and loaded, `open` and `safetensors.safe_open` are now wrapped, and each file of tensors or `adapter_config.json` that its own code opens is named by its bytes.

| Option | Why not |
| --- | --- |
| Name every file of tensors in the model's folder | A folder and the hub's copy differ in files that nobody reads |
| An audit hook | It can't be removed, so it would slow the engine for good, and it does not see `safe_open` |
| A list of such models | It misses those of plug-ins |

Code that opens a file in another way, or bound `safe_open` when it was imported, is still unseen. No model of vLLM 0.32, 0.36 or SGLang 1.0.1 was found to read a second file so. The README's known issue covers it.

**Copies on other threads.** A tensor was digested again as soon as the model asked for the next. SGLang's DeepSeek copies it later, so a file that was overwritten in place meanwhile gave new weights the old name.
It is now digested again when the model lets go of it, which also replaces the rule for models that gather their tensors first. Loaders that stream into buffers are left out: they use those again, and no write to a file reaches them.

**Tests.** Eight cases in `tests/engines/identity/test_weights.py`, which failed before. They use a stand-in for the model: neither Jina nor Kev has been run.

## A file that is read in any other way

That stayed a known issue, with an expected failure. A model that has any module from outside vLLM, SGLang, torch and transformers is now also named by every tensor that it holds when its `load_weights` returns.
`test_so_is_a_file_that_a_model_reads_by_a_road_of_its_own` passes.

It is not done for the engines' own models, which were searched. By then the tensors are divided among ranks, so engines of different sizes would stop sharing, and the start would read every weight twice. A plug-in's model pays both.
If it leaves a tensor uninitialised, it may share nothing. Code that changes the weights later still is [the issue that remains](weights-changed-unseen.md).

A tester of the fixes, a model, then kept such a tensor in a dict, and two real engines got one identity. Dicts, lists and tuples are now searched too.
**Open for a while:** weights that are read in an unusual way and kept in a closure, a global variable, an array or an object of the plug-in's own (`test_so_is_one_that_it_keeps_anywhere_else`).
Requiring a `model_id` of every plug-in's model would close that, but would stop engines that work today. It was not tried.

## A plug-in's model needs a name

It is now required. A model with any module from outside vLLM, SGLang, torch and transformers is refused without a `model_id`, and the error names the class.
Searching closures and objects as well was dropped: a global variable, an array or native code would be next, and each search so far was beaten by the next tester.

The tensors that such a model holds are still digested. Without that it would start faster and share across tensor-parallel sizes, but one `model_id` that is used for two adapters would give wrong tokens where today it does not.

**The cost.** Engines with remote code, a plug-in's layers, or a library such as timm inside one of the engine's own models stop at their start until they are given a name. The changelog has the step.

**The test.** `test_since_it_may_keep_one_anywhere_else_a_plug_ins_model_needs_a_model_id` failed before, and replaces the expected failure.

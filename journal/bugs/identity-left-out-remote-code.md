# An engine's identity left out code from another repository

**How it showed.** A tester found it by reading. We then imported two commits of one module with transformers, as an `auto_map` of the form `repository--module.Class` does, and both connectors
gave the same identity for both. No server was run.

**Cause.** Only the code beside the weights was read. That also left out a `--code-revision` whose branch has moved, and edits to the copy that transformers makes of a file and then runs.

**Fix.** The identity has a digest of the copies that the process has imported, and the commit of its configuration's class (`kv/remote_code.py`). If a copy has changed since its import the
engine stays off the pool, and if it can't be read the engine is refused. vLLM prepares images in another process, so a multimodal model whose code may come from the hub
needs a `model_id`.

**Tests.** `tests/engines/test_remote_code.py`.

**Cost.** Every identity changes once, and those multimodal models are refused until they are named. Not measured.

**Not covered.** The code of installed packages is named only by the engine's release.

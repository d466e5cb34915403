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

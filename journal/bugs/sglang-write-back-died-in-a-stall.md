# SGLang with `write_back` ended itself when the pool stalled

**Who found it.** The tester of the clients, a model. The fixer, a model too, found the second way.

**How it showed.** Two of three nodes were paused for 5 s. The scheduler raised "Prefill out of memory", and the server exited, in 3 runs of 3. Once that was fixed, a paused meta server and eight chosen requests did the same.

**The cause.** Under `write_back`, evicting from the device needs room in host memory, or else drops a subtree in which nothing may be locked. The scheduler counts on one of those.
But each waiting save locks its pages, and each match or load locks the end of its known prefix. Either also keeps all the pages before it.

**Fix.** When such an eviction finds no room, `sglang/saves.py` gives up all saves, and then all matches and loads, and tries again. That depends only on the scheduler's state, so ranks should agree. Several ranks were not tried, nor a GPU, nor recurrent layers.
A put cannot be called back, so under `write_back` a save sends a copy, and only if its pages were still locked when the copy was complete.

| Other options, none of them built | Why not |
| --- | --- |
| Refuse `write_back` | The release accepts it |
| Bound the tokens in saves | A short save keeps a long prefix, and no bound is safe with a small `--hicache-ratio` |
| Wait for the running save, and copy nothing | The engine would stand still for up to `save_timeout` |

**Cost.** Only under `write_back`: one copy of the new pages, on the saving thread. 256 MiB took 0.13 s on one core of a busy machine.

**Tests.** `tests/engines/sglang_backend/test_saves.py` has one for each way, and one for the copy. Each failed without its part of the fix. A first test that held loads in place of matches never reached its case, and was replaced.
The tester's script shows no harm. In four runs with pauses, kills and removes, on three models, no engine ended. Only the last of those had the second half of the fix.

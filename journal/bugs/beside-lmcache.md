# With Rangewell's connector and LMCache's together, ordinary requests ended vLLM

**Who found it.** A tester of the clients, a model, found the first two. The developer, a model, found the others by reading.

**How it showed.** With both under MultiConnector, vLLM 0.32 died of an assertion within two seconds of load.

| Trigger | Cause | Fix |
| --- | --- | --- |
| A client leaves while Rangewell loads | The request was [freed twice](lmcache-freed-a-request-twice.md). The guard knew only LMCache's own loads | It covers any request that was given pages and was not run |
| A request has `prompt_logprobs` | While Rangewell said "wait", MultiConnector did not ask LMCache. vLLM overrules that wait, and LMCache was told of pages for a request that it had not seen | Rangewell answers 0 for such a request, whatever is listed after it. Our subclass of LMCache's connector also makes the missing record, whatever is listed before it |
| A request with `cached_token_stats` ends while it waits | The same record was missing | The same |
| Rangewell's load fails, and LMCache has got the prefix meanwhile | LMCache offered its hit and never loaded it, so the request hung | A request that has lost its load is computed |

**Options that were not taken.** Refusing the pair would stop engines that start today. Never letting LMCache delay a free would remove the guard,
but the scheduler hears of a store only after its step, and an abort can come before that.

**Tests.** `tests/engines/test_lmcache_beside.py`, on a real engine. Each failed before. The first two forms of the last passed without its fix, since the engine's own cache had the prefix too. The tester's load with faults then ran for 45 s, with 112 clients that left, and none of 290 checked answers was wrong.

**Not run.** The pair on vLLM 0.36: LMCache 0.5.7 cannot be imported there, with or without Rangewell.

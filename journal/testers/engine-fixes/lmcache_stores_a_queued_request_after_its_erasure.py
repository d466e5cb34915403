"""Behind LMCache, a request that waits in vLLM's queue during the erasure has its whole prompt stored.

Promise: docs/prompts.md, "Once it has returned, nothing is stored for a request that reached its engine before".
Trigger: the engine is full (--max-num-seqs), so the request waits. No fault, and the salt is never used again.
With --control the request is already running.
Cause: the plug-in takes LMCache's lookup for the arrival, but that is made when vLLM admits the request.
"""

from lab import *


def case(lab):
    lab.start_pool()
    engine = lab.lmcache("--max-num-seqs=1")
    assert ask(engine, tokens(600), cache_salt="kept").is_success
    eventually(lambda: lab.state_of("kept"))
    left = []
    for number in range(3):
        salt = f"user-{number}"
        if CONTROL:
            request = engine.submit(tokens(600), cache_salt=salt, max_tokens=450, ignore_eos=True)
            eventually(lambda: len(lab.state_of(salt)) == 2)
            assert not request.has_ended
            lab.pool.clear(prefix=kv.key_prefix(salt))
        else:
            with engine.decoding(tokens(100), ignore_eos=True):
                request = engine.submit(tokens(600), cache_salt=salt)
                eventually(lambda: engine.metric("num_requests_waiting") == 1)
                lab.pool.clear(prefix=kv.key_prefix(salt))
                time.sleep(1)
        assert request.tokens
        time.sleep(2)
        left.append(len(lab.state_of(salt)))
    return any(left), f"chunks of 256 tokens in the pool, for each erased user: {left}"


run(case)

"""SGLang stores a request that reached it before the erasure, if its scheduler was in a long step.

Promise: docs/prompts.md, "Once it has returned, nothing is stored for a request that reached its engine before".
Trigger: another user's prefill is running. No fault. With --control the scheduler has already taken the
request, which waits in its queue.
Cause: sglang/salts.py takes `scheduler_recv_time` for the arrival, and the scheduler reads only between steps.
"""

from lab import *


def case(lab):
    lab.start_pool()
    (engine,) = lab.start(lab.sglang("llama", "--max-running-requests=1", "--chunked-prefill-size=8192"))
    assert engine.submit(tokens(300), cache_salt="kept").tokens
    eventually(lambda: lab.state_of("kept"))
    left, times = [], []
    for number in range(4):
        salt, began = f"user-{number}", time.monotonic()
        steps = {"max_new_tokens": 300 if CONTROL else 1, "ignore_eos": True}
        other = engine.submit(tokens(100 if CONTROL else 7000), sampling_params=steps)
        time.sleep(0.3)
        request = engine.submit(tokens(300), cache_salt=salt, sampling_params={"max_new_tokens": 1})
        time.sleep(0.5)
        clear_began = time.time()
        lab.pool.clear(prefix=kv.key_prefix(salt))
        erased = time.monotonic()
        other.tokens
        times.append((round(erased - began, 2), round(time.monotonic() - began, 2)))
        received = request._response.result().json()["meta_info"]["request_received_ts"]
        print(f"by SGLang's own word it arrived {clear_began - received:.2f} s before the erasure began")
        if received >= clear_began:
            raise NotReached
        time.sleep(2)
        left.append(len(lab.state_of(salt)))
    return any(left), f"objects of each erased user: {left}; the erasure and the other request ended at {times} s"


run(case)

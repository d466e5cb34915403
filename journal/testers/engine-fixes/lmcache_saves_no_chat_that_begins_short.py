"""Behind LMCache, after one takeover, no salted chat whose first prompt is under a chunk is ever shared.

Promise: docs/engines.md (E1), and docs/prompts.md, by which only a request that arrived before a takeover,
or just after, may go unsaved.
Trigger: lmcache.mp.save_decode_cache is on, and the meta servers were restarted at any time since LMCache's
server began. With --control they are not.
Cause: a prompt under 256 tokens has no lookup, so the chunks of its answer are dated Arrivals._began.
"""

from lab import *


def case(lab):
    cluster = lab.start_pool()
    time.sleep(10)
    engine = lab.lmcache(save_decode_cache=True)
    if not CONTROL:
        for name in cluster.names("meta"):
            cluster.terminate(name), cluster.restart(name), time.sleep(3), cluster.await_ready()
    time.sleep(10)
    assert ask(engine, tokens(600), cache_salt="long").is_success
    eventually(lambda: len(lab.state_of("long")) == 2)
    before = set(lab.pool.keys())
    assert engine.submit(tokens(220), max_tokens=60, ignore_eos=True).tokens
    time.sleep(1.5)
    print("chunks of an unsalted short prompt's answer:", len(set(lab.pool.keys()) - before))
    first, second = [], []
    for number in range(3):
        salt, prompt = f"user-{number}", tokens(220)
        answer = engine.submit(prompt, cache_salt=salt, max_tokens=60, ignore_eos=True).tokens
        time.sleep(1.5)
        first.append(len(lab.state_of(salt)))
        assert engine.submit(prompt + answer + tokens(520), cache_salt=salt).tokens
        time.sleep(1.5)
        second.append(len(lab.state_of(salt)))
    print("refusals in LMCache's log:", (lab.folder / "lmcache-1.log").read_text().count("older than a clear"))
    harm = first != [1] * 3 or second != [3] * 3
    return harm, f"chunks in the pool after the first turn (1 is right): {first}; after the second (3): {second}"


run(case)

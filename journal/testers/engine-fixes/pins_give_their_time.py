"""The prompts service's pins, of a windowed model's state with and without a ttl, and its erasure.

With --control no holder is paused.
"""

from lab import *


def case(lab):
    cluster = lab.start_pool()
    (engine,) = lab.start(lab.vllm("gemma3"))
    service, short, lasting = lab.service(), tokens(700), tokens(700)
    ask(engine, tokens(300))
    ask(engine, short, cache_salt="short", kv_transfer_params={"rangewell": {"ttl": 100}})
    ask(engine, lasting, cache_salt="lasting", kv_transfer_params={"rangewell": {"retain": 50}})
    time.sleep(2)
    retained = [bool(lab.pool.explain(key).pinned_for) for key in lab.state_of("lasting")]

    def pins():
        asked = ("short", short), ("lasting", lasting), ("nobody", short)
        return [service.ask("pin", model="chat", token_ids=ids, cache_salt=salt) for salt, ids in asked]

    answers = pins()
    harm = not (retained and all(retained) and 80 < answers[0]["seconds"] < 100 and answers[1]["seconds"] == 600)
    if not CONTROL:
        cluster.pause("node:0"), time.sleep(5)
    again = pins()
    harm |= [each["tokens"] for each in again] != [each["tokens"] for each in answers]
    harm |= not again[0]["seconds"] or again[1]["seconds"] != 600
    service.ask("erase", cache_salt="lasting")
    cluster.resume("node:0"), time.sleep(3)
    return harm or lab.state_of("lasting"), f"retained {retained}; {answers}; then {again}"


run(case)

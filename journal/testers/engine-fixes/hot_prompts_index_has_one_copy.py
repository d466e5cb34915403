"""In a full pool, one node's death costs prompts that are loaded all the time, with windows or recurrent layers.

Promise: all that a match needs lasts as long as its state; guarantees.md 13 keeps all replicas of what is read
twice a second.
Trigger: a model with a window. With --control it has full attention alone.
Cause: a load only touches the index, and a touch does not count as a read when spares are shed.
"""

import numpy as np
from lab import *

BLOCK, TOKENS, PROMPTS = 16, 256, 12
FULL = kv.Group(kv.Layout("model", "float16", 2, 64, BLOCK, packing="full"), BLOCK)
WINDOW = kv.Group(kv.Layout("model", "float16", 2, 64, BLOCK, packing="window"), BLOCK, reach=63)


def case(lab):
    cluster = lab.start_pool(memory="32MiB")
    groups = [FULL] if CONTROL else [FULL, WINDOW]
    cache = kv.HybridCache(lab.pool, groups)
    states = [kv.Tensors([np.zeros((TOKENS, 64), np.uint8) for _ in range(2)]) for _ in groups]
    prompts = [kv.Prompt.from_tokens(tokens(TOKENS), BLOCK) for _ in range(PROMPTS)]
    for prompt in prompts:
        cache.save(prompt, states, [TOKENS])
    pieces = [(layout, match.pieces[0].key) for p in prompts for layout, match in cache.match(p).matches.items()]

    def load_all():
        return [cache.load(cache.match(prompt), states) for prompt in prompts]

    rate = float(os.environ.get("MIB_A_ROUND", 2))
    for round in range(100):
        assert load_all() == [TOKENS] * PROMPTS
        for index in range(int(4 * rate)):
            lab.pool.put(f"other {round} {index}", bytes(1 << 18))
        time.sleep(0.2)
    single = [layout.packing or "index" for layout, key in pieces if len(lab.pool.explain(key).tiers) == 1]
    cluster.kill("node:0")
    time.sleep(12)
    lost = sum(count < TOKENS for count in load_all())
    return lost, f"{lost} of {PROMPTS} prompts miss; before the death these had one copy: {single}"


run(case)

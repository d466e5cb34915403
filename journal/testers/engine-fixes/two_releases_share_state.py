"""This release and an earlier one, whose build folder is $EARLIER_BUILD, save and load the same chats.

Harm: wrong bytes in either, or this release loads less than the earlier one does.
With --control only this release saves.
"""

import json
import os
import subprocess
import sys

WORKER = """
import json, sys, numpy as np, rangewell
from rangewell import kv
pool = rangewell.connect(sys.argv[1])
for line in sys.stdin:
    verb, model, size, tokens, upto, form = json.loads(line)
    layout = lambda name, block=4: kv.Layout(f"{model}{size}", "bfloat16", 2, size, block, packing=name)
    kinds = {"f": kv.Group(layout("f"), 4), "w": kv.Group(layout("w"), 4, reach=11),
             "r": kv.Group(layout("r", 1), 4, reach=1), "c": kv.Group(layout("c"), 4, reach=15, chunked=True)}
    groups = [kinds[each] for each in model]
    cache, prompt = kv.HybridCache(pool, groups), kv.Prompt.from_tokens(tokens, 4, tenant="user")
    def state(group):
        pages = [np.random.default_rng(list(id)).integers(0, 256, (2, group.layout.page_bytes), np.uint8)
                 for id in prompt.ids]
        data = np.ascontiguousarray(np.stack(pages, 1))
        data[..., 1::2] = 0x3F
        return data
    ids = np.arange(len(prompt.ids))
    wrap = [lambda d: kv.Tensors(list(d)), lambda d: kv.Pages(list(d), ids),
            lambda d: kv.PagedMemory(list(d)).pages(ids)][form]
    data = [state(group) for group in groups]
    if verb == "save":
        cache.save(prompt, [wrap(each) for each in data], upto)
        print(0, flush=True)
        continue
    into = [np.zeros_like(each) for each in data]
    good = cache.load(cache.match(prompt), [wrap(each) for each in into])
    right = all(np.array_equal(a[:, list(g.blocks_needed(good))], b[:, list(g.blocks_needed(good))])
                for g, a, b in zip(groups, into, data))
    print(good if right else -1, flush=True)
"""

from lab import *


def case(lab):
    cluster = lab.start_pool()

    def worker(**variables):
        command = [sys.executable, "-c", WORKER, cluster.address]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        process = lab.enter_context(subprocess.Popen(command, env=os.environ | variables, **pipes))

        def call(*arguments):
            print(json.dumps(arguments), file=process.stdin, flush=True)
            return int(process.stdout.readline())

        return call

    new, old = worker(), worker(PYTHONPATH=os.environ["EARLIER_BUILD"] + "/python")
    harms, loads, hits = [], 0, 0
    for seed in range(150):
        rng = random.Random(seed)
        model, size = rng.choice(["f", "w", "r", "fw", "fr", "fwr", "fc"]), rng.choice([16, 128, 130, 512, 2048])
        prompts, saves = [tokens(rng.randrange(8, 40), rng)], []
        for turn in range(10):
            base = rng.choice(prompts)
            prompt = base[: rng.choice([len(base), rng.randrange(4, len(base))])] + tokens(rng.randrange(2, 30), rng)
            prompts.append(prompt)
            saver = new if CONTROL or turn >= 5 else old
            saver("save", model, size, prompt, [len(prompt) // 4 * 4], rng.randrange(3))
            for index, each in enumerate(prompts[1:]):
                ours, theirs = (one("load", model, size, each, 0, rng.randrange(3)) for one in (new, old))
                loads, hits = loads + 1, hits + (ours > 0)
                if min(ours, theirs) < 0 or ours < theirs:
                    harms.append((seed, model, turn, index, ours, theirs))
    return harms, f"{loads} loads, {hits} hits; {len(harms)} (seed, model, turn, prompt, ours, theirs): {harms[:12]}"


run(case)

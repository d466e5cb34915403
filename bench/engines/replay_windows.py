"""Replays a request trace for a model with sliding windows, kept at every block or only at checkpoints.

    .venv/bin/python bench/engines/replay_windows.py TRACE.jsonl --pool HOST:PORT

The model is shaped like Gemma-3: five layers with a window to each with full attention. The trace is as for
replay_trace.py. Every loaded byte is checked. Prints one JSON object for each scheme, in blocks of one layer.
"""

import argparse
import json
import uuid

import numpy as np

import rangewell
from rangewell import kv

BLOCK_TOKENS = 512
TIMEOUT = 10.0


def group_of(layers: int, reach: int | None) -> kv.Group:
    return kv.Group(kv.Layout("model", "int64", layers, 8, 1, packing=str(reach)), BLOCK_TOKENS, reach)


def replay(pool: rangewell.Pool, groups: list[kv.Group], requests: list[list[int]]) -> dict:
    cache = kv.HybridCache(pool, groups)
    totals = dict.fromkeys(
        ["blocks_hit", "loaded", "stored", "stored_if_windows_shared_nothing", "lookups"], 0
    )
    for ids in requests:
        prompt = kv.Prompt.from_hashes(ids, BLOCK_TOKENS)
        states = [np.tile(np.array(ids, np.int64), (group.layout.layers, 1)) for group in groups]
        before = pool.counters()
        hit = cache.match(prompt, timeout=TIMEOUT)
        after = pool.counters()
        totals["lookups"] += after["lookups"] - after["renewals"] - before["lookups"] + before["renewals"]
        if hit.tokens:
            into = [np.full_like(state, -1) for state in states]
            good = cache.load(hit, [kv.Tensors(list(each)) for each in into], timeout=TIMEOUT)
            totals["blocks_hit"] += good // BLOCK_TOKENS
            for group, state, loaded in zip(groups, states, into, strict=True):
                needed = group.blocks_needed(good)
                if not np.array_equal(loaded[:, needed], state[:, needed]):
                    raise SystemExit(f"wrong state for the request {ids}")
                totals["loaded"] += len(needed) * group.layout.layers
        checkpoints = sorted(tokens for tokens in {hit.shared_tokens, prompt.tokens} if tokens > hit.tokens)
        if checkpoints:
            stored = cache.save(prompt, [kv.Tensors(list(state)) for state in states], checkpoints)
            for group, blocks in zip(groups, stored, strict=True):
                whole = (
                    sum(len(group.blocks_needed(tokens)) for tokens in checkpoints) if group.reach else blocks
                )
                totals["stored"] += blocks * group.layout.layers
                totals["stored_if_windows_shared_nothing"] += whole * group.layout.layers
    return {"requests": len(requests), **totals}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("trace")
    parser.add_argument("--pool")
    parser.add_argument("--window", type=int, default=1024, help="in tokens")
    args = parser.parse_args()
    with open(args.trace) as lines:
        requests = [
            each["hash_ids"][: each["input_length"] // BLOCK_TOKENS] for each in map(json.loads, lines)
        ]
    schemes = {
        "every-block": [group_of(6, None)],
        "checkpoints": [group_of(1, None), group_of(5, args.window - 1)],
    }
    for name, groups in schemes.items():
        with rangewell.connect(args.pool, f"replay-{uuid.uuid4().hex}") as pool:
            totals = replay(pool, groups, list(filter(None, requests)))
        print(
            json.dumps(
                {"trace": args.trace.rpartition("/")[2], "window": args.window, "scheme": name, **totals}
            )
        )


if __name__ == "__main__":
    main()

"""Compares what `rangewell plan` foretells with real pools of half and of twice the size.

Each argument is a load: `returning`, `one-off`, or `blocks:FILE` or `kv:FILE` for a trace of chats in
Mooncake's format. `blocks` stores each block as an object, and `kv` goes through rangewell.kv. A real hit
rate is that of the latter half of the requests.
"""

import json
import random
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from harness import report, running_pool

import rangewell
from rangewell import kv

Load = Callable[[rangewell.Pool], Iterator[tuple[int, int]]]
"""For each request, how much of it was a hit, and how much it asked for."""

NODES = 3
BLOCK = 16 << 10
MEMORY_SHARE = 0.08  # Of a trace's distinct blocks.
TURNOVER = 3.0  # Seconds, at least, to write the pool over. Nodes report their reads once a second.


def read_or_put(pool: rangewell.Pool, keys: list[str], data: bytes) -> tuple[int, int]:
    hits = 0
    try:
        for key in keys:
            pool.read(key)
            hits += 1
    except rangewell.Miss:
        pool.put_many(dict.fromkeys(keys[hits:], data))
    return hits, len(keys)


def uniform(one_off: bool) -> Load:
    def play(pool: rangewell.Pool) -> Iterator[tuple[int, int]]:
        dice = random.Random(1)
        for i in range(6000):
            key = f"s{dice.randrange(30 if one_off else 700)}"
            yield read_or_put(
                pool, [f"once{i}" if one_off and dice.random() < 0.5 else key], bytes(256 << 10)
            )
            time.sleep(0.001)

    return play


def chats(requests: list[list[int]], as_blocks: bool, memory: int) -> Load:
    layout = kv.Layout("capacity", "uint8", layers=4, bytes_per_token=BLOCK // 4, block_tokens=1)

    def play(pool: rangewell.Pool) -> Iterator[tuple[int, int]]:
        cache = kv.PrefixCache(pool, layout)
        for blocks in requests:
            if as_blocks:
                hits, _ = read_or_put(pool, list(map(str, blocks)), bytes(BLOCK))
            else:
                prompt = kv.Prompt.from_tokens(blocks, 1)
                state = kv.Tensors([bytearray(len(blocks) * BLOCK // 4) for _ in range(4)])
                match = cache.match(prompt)
                hits = cache.load(match, state)
                cache.save(prompt, state, match=match)
            time.sleep(TURNOVER * (len(blocks) - hits) * BLOCK / (NODES * memory))
            yield hits, len(blocks)

    return play


def run(load: Load, memory: int) -> tuple[float, dict[str, float]]:
    with running_pool(nodes=NODES, memory=memory) as cluster, cluster.connect() as pool:
        outcomes = list(load(pool))
        hits, asked = map(sum, zip(*outcomes[len(outcomes) // 2 :], strict=True))
        time.sleep(2)
        return hits / asked, json.loads(cluster.run("plan", "--json").stdout)["hit_rate"]


def main() -> None:
    for name in sys.argv[1:]:
        kind, _, path = name.partition(":")
        if path:
            requests = [json.loads(line)["hash_ids"] for line in Path(path).read_text().splitlines()]
            memory = round(MEMORY_SHARE * len(set().union(*requests)) * BLOCK / NODES)
            load = chats(requests, kind == "blocks", memory)
        else:
            memory, load = 32 << 20, uniform(kind == "one-off")
        for times in 0.5, 1, 2:
            real, plan = run(load, int(times * memory))
            report(load=name, times=times, real=real, **plan)


if __name__ == "__main__":
    main()

"""Replays a request trace on a running pool, through rangewell.kv or through a simpler scheme.

    .venv/bin/python bench/engines/replay_trace.py TRACE.jsonl --pool HOST:PORT

Each line of the trace has "hash_ids", one for each block of a prompt. A request loads the prefix that the
pool holds, which is checked byte for byte, and stores the rest. Prints one JSON object for each scheme.
"""

import argparse
import collections
import json
import time
import uuid

import numpy as np

import rangewell
from rangewell import kv

BLOCK_TOKENS = 512
TIMEOUT = 10.0


class Scheme:
    """`serve` fills `into` from block `start` on, stores what is new in `state`, and returns where the hit
    ends. Both arrays are indexed by layer and block."""

    def __init__(self, pool: rangewell.Pool, layout: kv.Layout) -> None:
        self.pool = pool
        self.layout = layout
        self.stored_blocks = 0


class Kv(Scheme):
    def __init__(self, pool: rangewell.Pool, layout: kv.Layout) -> None:
        super().__init__(pool, layout)
        self.cache = kv.PrefixCache(pool, layout)

    def serve(self, ids: list[int], start: int, state: np.ndarray, into: np.ndarray) -> int:
        prompt = kv.Prompt.from_hashes(ids, BLOCK_TOKENS)
        match = self.cache.match(prompt, timeout=TIMEOUT)
        end = start * BLOCK_TOKENS
        if match.tokens > end:
            end = self.cache.load(match, kv.Tensors(list(into)), start=end, timeout=TIMEOUT)
        self.stored_blocks += self.cache.save(prompt, kv.Tensors(list(state)), match=match) // BLOCK_TOKENS
        return end // BLOCK_TOKENS


class PerBlock(Scheme):
    """One object for each block. Lookups stop at the first miss, which is the fewest that it can make."""

    def serve(self, ids: list[int], start: int, state: np.ndarray, into: np.ndarray) -> int:
        end = start
        while end < len(ids) and self.pool.stat_many([str(ids[end])])[0]:
            end += 1
        whole = [(0, self.layout.block_bytes)]
        reads = [rangewell.ObjectRead(str(ids[at]), whole, list(into[:, at])) for at in range(start, end)]
        if reads:
            self.pool.read_many(reads, timeout=TIMEOUT)
        self.stored_blocks += sum(
            self.pool.put(str(ids[at]), list(state[:, at])) for at in range(end, len(ids))
        )
        return end


class PerRequest(Scheme):
    """One whole object for each request, read whole. Nothing in the pool could find it by a prefix, so this
    scheme is given a free index from each block to the smallest object that holds it."""

    def __init__(self, pool: rangewell.Pool, layout: kv.Layout) -> None:
        super().__init__(pool, layout)
        self.index: dict[int, tuple[int, str]] = {}

    def serve(self, ids: list[int], start: int, state: np.ndarray, into: np.ndarray) -> int:
        end = max(start, sum(each in self.index for each in ids))
        if end > start:
            blocks, key = self.index[ids[end - 1]]
            whole = np.empty((self.layout.layers, blocks, state.shape[2]), state.dtype)
            self.pool.stat(key)
            self.pool.read(key, [(0, whole.nbytes)], into=whole, timeout=TIMEOUT)
            into[:, start:end] = whole[:, start:end]
        if end < len(ids):
            entry = (len(ids), str(ids[-1]))
            self.pool.put(entry[1], state)
            self.stored_blocks += len(ids)
            self.index.update({each: min(entry, self.index.get(each, entry)) for each in ids})
        return end


SCHEMES = {"kv": Kv, "per-block": PerBlock, "per-request": PerRequest}


class Lru:
    """The blocks that an engine keeps in its own memory, and so does not load."""

    def __init__(self, capacity: int) -> None:
        self.capacity = capacity
        self.blocks: collections.OrderedDict[int, None] = collections.OrderedDict()

    def use(self, ids: list[int]) -> int:
        held = sum(each in self.blocks for each in ids)
        for each in reversed(ids):  # A prefix outlives what follows it.
            self.blocks[each] = None
            self.blocks.move_to_end(each)
        while len(self.blocks) > self.capacity:
            self.blocks.popitem(last=False)
        return held


def state_of(ids: list[int], layout: kv.Layout) -> np.ndarray:
    """Every word says which block, layer and place it belongs to."""
    words = layout.page_bytes // 8
    places = np.arange(layout.layers * words, dtype=np.int64).reshape(layout.layers, 1, words)
    return places + (np.array(ids, np.int64).reshape(1, -1, 1) << 32)


def replay(requests: list[list[int]], scheme: Scheme, engine: Lru) -> dict:
    seen: set[int] = set()
    ideal = found = 0
    began = time.monotonic()
    for ids in requests:
        state = state_of(ids, scheme.layout)
        into = np.zeros_like(state)
        start = engine.use(ids)
        end = scheme.serve(ids, start, state, into)
        if not np.array_equal(into[:, start:end], state[:, start:end]):
            raise SystemExit(f"wrong state for the request {ids}")
        found += end - start
        ideal += sum(each in seen for each in ids) - start
        seen.update(ids)
    counters = scheme.pool.counters()
    return {
        "requests": len(requests),
        "blocks_found": found,
        "blocks_an_ideal_cache_finds": ideal,
        "blocks_stored": scheme.stored_blocks,
        "bytes_stored": scheme.stored_blocks * scheme.layout.block_bytes,
        "bytes_read": counters["bytes_received"],
        "bytes_written": counters["bytes_sent"],
        "keys_looked_up_per_request": round((counters["lookups"] - counters["renewals"]) / len(requests), 3),
        "renewals_per_request": round(counters["renewals"] / len(requests), 3),
        "puts_per_request": round(counters["puts"] / len(requests), 3),
        "seconds": round(time.monotonic() - began, 1),
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("trace", type=argparse.FileType())
    parser.add_argument("--pool", help="meta servers; each scheme uses a new namespace")
    parser.add_argument("--scheme", nargs="+", choices=SCHEMES, default=list(SCHEMES))
    parser.add_argument("--layers", type=int, default=8)
    parser.add_argument(
        "--bytes-per-token", type=int, default=16, help="in one layer; the defaults give 64 KiB blocks"
    )
    parser.add_argument(
        "--engine-blocks", type=int, default=0, help="the size of the engine's own prefix cache"
    )
    args = parser.parse_args()
    requests = [json.loads(line)["hash_ids"] for line in args.trace]
    layout = kv.Layout("trace", "int64", args.layers, args.bytes_per_token, BLOCK_TOKENS)
    for name in args.scheme:
        with rangewell.connect(args.pool, f"trace-{uuid.uuid4().hex}") as pool:
            report = replay(requests, SCHEMES[name](pool, layout), Lru(args.engine_blocks))
        print(json.dumps({"scheme": name, **report}), flush=True)


if __name__ == "__main__":
    main()

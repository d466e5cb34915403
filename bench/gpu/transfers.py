"""Loads and saves between a pool and scattered pages on a GPU, each beside its counterpart in host memory."""

import itertools
import random
import statistics
import time
from collections.abc import Callable

import torch

import rangewell
from rangewell import _device, kv

BLOCK_TOKENS = 16
PATIENCE = 60.0
WARMING_LOADS = 8  # At most. If the driver refuses the node's memory, every load goes through the ring.

_prompt_numbers = itertools.count()


def new_prompt(tokens: int) -> kv.Prompt:
    return kv.Prompt.from_hashes(
        range(tokens // BLOCK_TOKENS), BLOCK_TOKENS, tenant=str(next(_prompt_numbers))
    )


def synchronize() -> None:
    if torch.cuda.is_available():
        torch.cuda.synchronize()


def seconds_of(work: Callable[[], object]) -> float:
    synchronize()
    began = time.perf_counter()
    work()
    synchronize()
    return time.perf_counter() - began


def remove(pool: rangewell.Pool, cache: kv.PrefixCache, prompt: kv.Prompt) -> None:
    for piece in cache.match(prompt, timeout=PATIENCE).pieces:
        pool.remove(piece.key)


class Engine:
    """Pages for two prompts of up to `most_tokens`, and as much pinned memory as one of them needs."""

    def __init__(self, layers: int, most_tokens: int, device: str) -> None:
        self.layout = kv.Layout("benchmark", "uint8", layers, 4096, BLOCK_TOKENS)
        blocks = most_tokens // BLOCK_TOKENS
        self.pages = torch.empty(layers, 2 * blocks, self.layout.page_bytes, dtype=torch.uint8, device=device)
        # Pages in host memory would otherwise be read in place.
        pipeline = _device.pipeline_of(_device.HOST) if device == "cpu" else None
        self.memory = kv.PagedMemory(list(self.pages), pipeline=pipeline)
        self._pinned = torch.empty(
            blocks * self.layout.block_bytes, dtype=torch.uint8, pin_memory=device != "cpu"
        )
        self._random = random.Random(0)

    def refill(self, tokens: int) -> tuple[list[int], list[int]]:
        """Gives every page new contents, and returns scattered pages to save from and to load into."""
        self.pages.view(torch.int64).random_()
        blocks = tokens // BLOCK_TOKENS
        ids = self._random.sample(range(self.pages.shape[1]), 2 * blocks)
        return ids[:blocks], ids[blocks:]

    def host(self, tokens: int) -> torch.Tensor:
        blocks = tokens // BLOCK_TOKENS
        return self._pinned[: blocks * self.layout.block_bytes].view(self.layout.layers, blocks, -1)

    def load(self, cache: kv.PrefixCache, match: kv.Match, ids: list[int]) -> None:
        assert cache.load(match, self.memory.pages(ids), timeout=PATIENCE) == match.prompt.tokens


def one_round(
    engine: Engine, local: rangewell.Pool, remote: rangewell.Pool, tokens: int, reverse: bool
) -> dict[str, float]:
    """The rate of each kind of transfer in GB/s, on new data. Every byte that is loaded is compared."""
    near, far = (kv.PrefixCache(pool, engine.layout) for pool in (local, remote))
    sources, targets = engine.refill(tokens)
    saved, host = engine.pages[:, sources], engine.host(tokens)
    host_state = kv.Tensors(list(host.copy_(saved)))
    prompt, twin = new_prompt(tokens), new_prompt(tokens)
    near.save(new_prompt(BLOCK_TOKENS), host_state)  # A cache's first save asks how large the nodes are.
    seconds: dict[str, float] = {}

    def save() -> None:
        began = time.perf_counter()

        def copied() -> None:
            seconds["save_until_pages_are_free"] = time.perf_counter() - began

        assert near.save(prompt, engine.memory.pages(sources), timeout=PATIENCE, on_copied=copied) == tokens

    def host_save() -> None:
        assert near.save(twin, host_state, timeout=PATIENCE) == tokens

    for work in (save, host_save)[:: -1 if reverse else 1]:
        seconds[work.__name__] = seconds_of(work)
    remove(local, near, twin)

    def load(cache: kv.PrefixCache) -> float:
        match = cache.match(prompt, timeout=PATIENCE)
        engine.pages[:, targets] = 0
        elapsed = seconds_of(lambda: engine.load(cache, match, targets))
        assert torch.equal(engine.pages[:, targets], saved), "a load gave wrong bytes"
        return elapsed

    def host_load() -> float:
        match = far.match(prompt, timeout=PATIENCE)
        host.zero_()
        elapsed = seconds_of(lambda: far.load(match, host_state, timeout=PATIENCE))
        assert torch.equal(host.to(saved.device), saved), "a load into host memory gave wrong bytes"
        return elapsed

    def bus() -> float:
        target = torch.empty_like(saved)
        return seconds_of(lambda: target.copy_(host, non_blocking=True))

    def local_load() -> float:
        """The first load from a slab of the node registers it, which an engine does only once in its life."""
        for _ in range(WARMING_LOADS):
            through_ring = engine.memory.counters()["bytes_from_ring"]
            seconds.setdefault("local_first", load(near))
            if engine.memory.counters()["bytes_from_ring"] == through_ring:
                break
        return load(near)

    loads = {"bus": bus, "local": local_load, "remote": lambda: load(far), "host_load": host_load}
    for name in list(loads)[:: -1 if reverse else 1]:
        seconds[name] = loads[name]()
    remove(local, near, prompt)
    return {name: round(saved.numel() / value / 1e9, 3) for name, value in seconds.items()}


def measure(engine: Engine, local: rangewell.Pool, remote: rangewell.Pool, tokens: int, rounds: int) -> dict:
    before = engine.memory.counters()
    runs = [one_round(engine, local, remote, tokens, reverse=bool(index % 2)) for index in range(rounds)]
    result: dict = {"gb_per_s": {name: [run[name] for run in runs] for name in runs[0]}}
    result["copied"] = {name: count - before[name] for name, count in engine.memory.counters().items()}
    for name, ours, theirs in [
        ("local_over_bus", "local", "bus"),
        ("remote_over_host", "remote", "host_load"),
        ("save_over_host", "save", "host_save"),
    ]:
        ratios = [run[ours] / run[theirs] for run in runs]
        result[name] = round(statistics.median(ratios), 3)
        result[f"worst_{name}"] = round(min(ratios), 3)
    return result

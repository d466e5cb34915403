"""How a prefill and a load slow each other. Each chunk of a load needs a kernel, and a prefill's are long."""

import concurrent.futures
import statistics
import threading
import time
from collections.abc import Callable

import torch
import transfers
import transformers

import rangewell
from rangewell import kv

REPEATS = 5


def measure(
    model: transformers.LlamaForCausalLM,
    engine: transfers.Engine,
    pool: rangewell.Pool,
    tokens: int,
    prefill_tokens: int,
    rounds: int,
) -> dict:
    cache, prompt = kv.PrefixCache(pool, engine.layout), transfers.new_prompt(tokens)
    sources, targets = engine.refill(tokens)
    cache.save(prompt, engine.memory.pages(sources), timeout=transfers.PATIENCE)
    # As in an engine, the loads are ordered before the prefill's step, and not behind it.
    match, target = cache.match(prompt, timeout=transfers.PATIENCE), engine.memory.pages(targets)
    inputs = torch.randint(model.config.vocab_size, (1, prefill_tokens), device=model.device)

    def prefill_ms() -> float:
        with torch.no_grad():
            return round(1000 * transfers.seconds_of(lambda: model.model(inputs, use_cache=False)), 3)

    def loads_per_s(going_on: Callable[[int], bool]) -> float:
        began, count = time.perf_counter(), 0
        while not count or going_on(count):
            assert cache.load(match, target, timeout=transfers.PATIENCE) == tokens
            count += 1
        return round(count / (time.perf_counter() - began), 3)

    def one_round() -> dict[str, float]:
        run = {"idle_loads_per_s": loads_per_s(lambda count: count < REPEATS), "alone_ms": prefill_ms()}
        stop = threading.Event()
        with concurrent.futures.ThreadPoolExecutor() as threads:
            loads = threads.submit(loads_per_s, lambda _: not stop.is_set())
            try:
                run["beside_ms"] = statistics.median(prefill_ms() for _ in range(REPEATS))
            finally:
                stop.set()
        return run | {"loads_per_s": loads.result()}

    runs = [one_round() for _ in range(rounds + 1)][1:]  # The first registers the node's slabs.
    assert torch.equal(engine.pages[:, targets], engine.pages[:, sources]), "a load gave wrong bytes"
    transfers.remove(pool, cache, prompt)
    result: dict = {"prefill": runs}
    for name, one, other in [
        ("beside_prefill_over_idle", "loads_per_s", "idle_loads_per_s"),
        ("prefill_slowdown", "beside_ms", "alone_ms"),
    ]:
        result[name] = round(statistics.median(run[one] / run[other] for run in runs), 3)
    return result

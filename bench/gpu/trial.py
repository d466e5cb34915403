"""Compares ways of copying between the host and scattered pages, in turns. See journal/into-the-gpu.md."""

# ruff: noqa: B023

import json
import os
import sys
import time

import decode
import run
import torch
import transfers

from rangewell import _native, kv

MIB = 1 << 20
WAYS = [("scatter", 8), ("batch", 8), ("kernel", 8), ("scatter", 4), ("scatter", 2)]


def main() -> None:
    rehearse = not torch.cuda.is_available()
    device, lengths = ("cpu", (64,)) if rehearse else ("cuda", (1024, 8192))
    engine, memories = transfers.Engine(80, max(lengths), device), {}
    for method, chunk in WAYS:
        os.environ["RANGEWELL_GPU_COPY"] = method
        pipeline = _native.Pipeline(-1 if rehearse else 0, chunk * MIB, 26, 800 // chunk)
        memories[f"{method}/{chunk}"] = kv.PagedMemory(list(engine.pages), pipeline=pipeline)
    decoder = decode.Decoder(run.seeded_model(run.TINY if rehearse else run.LLAMA_8B, device))
    results: dict = {way: {} for way in memories}

    def note(way: str, name: str, value: object) -> None:
        results[way].setdefault(name, []).append(value)

    with run.running_pool(run.ROOT / "build/bin/rangewell", "16GiB") as pools:
        pool = pools["local"]
        cache = kv.PrefixCache(pool, engine.layout)
        for tokens in lengths:
            (sources, targets), prompt = engine.refill(tokens), transfers.new_prompt(tokens)
            cache.save(prompt, engine.memory.pages(sources), timeout=60)
            match, size = cache.match(prompt), len(sources) * engine.layout.block_bytes
            for turn in range(7):
                for way, engine.memory in memories.items():
                    engine.pages[:, targets] = 0
                    direct = engine.memory.counters()["bytes_from_node"]
                    seconds = transfers.seconds_of(lambda: engine.load(cache, match, targets))
                    assert torch.equal(engine.pages[:, targets], engine.pages[:, sources]), way
                    direct = (engine.memory.counters()["bytes_from_node"] - direct) / size
                    note(
                        way,
                        f"load_{tokens}" if turn > 1 else f"cold_{tokens}",
                        round(size / seconds / 1e9, 1),
                    )
                    if turn > 1 and direct < 1:
                        note(way, "not_direct", round(direct, 2))
            transfers.remove(pool, cache, prompt)
        for _ in range(3):
            for way, engine.memory in memories.items():
                (sources, _), prompt = engine.refill(lengths[0]), transfers.new_prompt(lengths[0])
                transfers.synchronize()
                times, size = [time.perf_counter()], len(sources) * engine.layout.block_bytes
                cache.save(
                    prompt, engine.memory.pages(sources), on_copied=lambda: times.append(time.perf_counter())
                )
                note(way, "copy_out", round(size / (times[1] - times[0]) / 1e9, 1))
                transfers.remove(pool, cache, prompt)
                (step,) = decode.measure(decoder, engine, pool, lengths[0], 1, 0.3)["decode"]
                for field in ("graph_ms", "eager_ms"):
                    note(way, field[:5] + "_slowdown", round(step["beside"][field] / step["alone"][field], 3))
                note(way, "load_beside", step["beside"]["load_gb_per_s"])
    json.dump(results, sys.stdout)


if __name__ == "__main__":
    main()

"""How much continuous loads and saves slow down a model that is decoding."""

import concurrent.futures
import statistics
import threading
import time
from collections.abc import Callable

import torch
import torch.nn.functional as F
import transfers
import transformers

import rangewell
from rangewell import kv

BATCH, CONTEXT = 32, 1024


class Decoder:
    """One step for a batch, as a serving engine takes it: inputs go up, the model runs, and tokens come back.

    It has the model's weights but a loop of its own, which can be captured as a CUDA graph.
    """

    def __init__(self, model: transformers.LlamaForCausalLM) -> None:
        self._model, config = model, model.config
        shape = (config.num_hidden_layers, 2, BATCH, config.num_key_value_heads, CONTEXT, config.head_dim)
        self._state = torch.randn(shape, dtype=model.dtype, device=model.device)
        self._inputs = torch.zeros(BATCH, dtype=torch.long, device=model.device)
        self._on_host = torch.zeros(BATCH, dtype=torch.long, pin_memory=model.device.type == "cuda")
        self._outputs = self._forward()
        self._graph = None
        if model.device.type == "cuda":
            self._graph = torch.cuda.CUDAGraph()
            with torch.cuda.graph(self._graph):
                self._outputs = self._forward()

    def step(self, eager: bool) -> None:
        self._inputs.copy_(self._on_host, non_blocking=True)
        if eager or self._graph is None:
            self._on_host.copy_(self._forward())
        else:
            self._graph.replay()
            self._on_host.copy_(self._outputs)

    @torch.no_grad()
    def _forward(self) -> torch.Tensor:
        body = self._model.model
        x = body.embed_tokens(self._inputs)
        for layer, (keys, values) in zip(body.layers, self._state, strict=True):
            attention, normed = layer.self_attn, F.rms_norm(x, x.shape[-1:])
            heads = (BATCH, keys.shape[1], -1, keys.shape[-1])
            keys[:, :, -1:] = attention.k_proj(normed).view(heads)
            values[:, :, -1:] = attention.v_proj(normed).view(heads)
            attended = F.scaled_dot_product_attention(attention.q_proj(normed).view(heads), keys, values)
            x = x + attention.o_proj(attended.reshape(BATCH, -1))
            x = x + layer.mlp(F.rms_norm(x, x.shape[-1:]))
        return self._model.lm_head(F.rms_norm(x, x.shape[-1:])).argmax(-1)


def mean_step_ms(step: Callable[[], None], seconds: float) -> float:
    began, steps = time.perf_counter(), 0
    while (elapsed := time.perf_counter() - began) < seconds:
        step()
        steps += 1
    return round(1000 * elapsed / steps, 4)


def beside_transfers(
    engine: transfers.Engine, pool: rangewell.Pool, tokens: int, work: Callable[[], dict]
) -> dict:
    """Adds to the result of `work` the rates at which one thread loaded meanwhile, and one saved."""
    cache, prompt = kv.PrefixCache(pool, engine.layout), transfers.new_prompt(tokens)
    sources, targets = engine.refill(tokens)
    # A state is ordered after the stream as it is now. An engine makes one for each transfer, between steps.
    source, target = engine.memory.pages(sources), engine.memory.pages(targets)
    cache.save(prompt, source, timeout=transfers.PATIENCE)
    match, stop = cache.match(prompt, timeout=transfers.PATIENCE), threading.Event()

    def load() -> None:
        assert cache.load(match, target, timeout=transfers.PATIENCE) == tokens

    def save() -> None:
        new = transfers.new_prompt(tokens)
        assert cache.save(new, source, timeout=transfers.PATIENCE) == tokens
        transfers.remove(pool, cache, new)

    def repeat(transfer: Callable[[], None]) -> float:
        began, count = time.perf_counter(), 0
        while not count or not stop.is_set():
            transfer()
            count += 1
        return round(
            count * match.blocks * engine.layout.block_bytes / (time.perf_counter() - began) / 1e9, 2
        )

    with concurrent.futures.ThreadPoolExecutor() as threads:
        loads, saves = threads.submit(repeat, load), threads.submit(repeat, save)
        try:
            result = work()
        finally:
            stop.set()
    assert torch.equal(engine.pages[:, targets], engine.pages[:, sources]), "a load gave wrong bytes"
    transfers.remove(pool, cache, prompt)
    return result | {"load_gb_per_s": loads.result(), "save_gb_per_s": saves.result()}


def measure(
    decoder: Decoder, engine: transfers.Engine, pool: rangewell.Pool, tokens: int, rounds: int, seconds: float
) -> dict:
    def steps() -> dict:
        return {
            "graph_ms": mean_step_ms(lambda: decoder.step(eager=False), seconds),
            "eager_ms": mean_step_ms(lambda: decoder.step(eager=True), seconds / 2),
        }

    runs = [
        {"alone": steps(), "beside": beside_transfers(engine, pool, tokens, steps)} for _ in range(rounds)
    ]
    result: dict = {"decode": runs}
    for name, field in [("decode_slowdown", "graph_ms"), ("eager_decode_slowdown", "eager_ms")]:
        ratios = [run["beside"][field] / run["alone"][field] for run in runs]
        result[name] = round(statistics.median(ratios), 3)
        result[f"worst_{name}"] = round(max(ratios), 3)
    return result

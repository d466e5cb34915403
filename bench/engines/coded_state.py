"""What the bf16 code gains and costs on the real state of trained models.

    .venv-engines/bin/python bench/engines/coded_state.py

For each model it prints one JSON object: how much smaller its state is stored, in the pages of vLLM and of
SGLang, and how long a save and a load take in each form, on the node's host and over TCP.
"""

import argparse
import contextlib
import json
import os
import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import torch
import transformers
from servers import ROOT, run_rangewell

import rangewell
from rangewell import kv
from rangewell.kv import coding

MODELS = [
    "HuggingFaceTB/SmolLM2-135M-Instruct",
    "HuggingFaceTB/SmolLM2-360M-Instruct",
    "openai-community/gpt2",
]
TEXTS = {"prose": "docs/architecture.md", "code": "src/client/client.cc"}
TOKENS, BLOCK = 2048, 16


def states_of(name: str) -> dict[str, torch.Tensor]:
    """For each text, by layer, token, keys or values, head and channel."""
    tokenizer = transformers.AutoTokenizer.from_pretrained(name)
    model = transformers.AutoModelForCausalLM.from_pretrained(name, dtype=torch.bfloat16)
    states = {}
    for kind, path in TEXTS.items():
        tokens = tokenizer((ROOT / path).read_text(), return_tensors="pt").input_ids
        with torch.no_grad():
            output = model.base_model(tokens[:, : min(TOKENS, model.config.max_position_embeddings)])
        layers = [torch.cat([layer.keys, layer.values]) for layer in output.past_key_values.layers]
        states[kind] = torch.stack(layers).permute(0, 3, 1, 2, 4).contiguous()
    return states


def ratio(state: torch.Tensor, page_bytes: int) -> float:
    """As one object."""
    layout = kv.Layout("", "bfloat16", 1, page_bytes, 1)
    with coding.encoded(layout, state.nbytes // page_bytes, [state.contiguous()], 60) as ((stored,), _):
        return round(state.nbytes / stored.nbytes, 3)


def ratios(state: torch.Tensor) -> dict[str, float]:
    token_bytes = state[0, 0].nbytes
    blocks = state.unflatten(1, (-1, BLOCK)).permute(0, 1, 3, 4, 2, 5)
    by_layer = [ratio(layer, BLOCK * token_bytes) for layer in blocks]
    return {
        "pages_of_16": ratio(blocks, BLOCK * token_bytes),
        "best_layer": max(by_layer),
        "worst_layer": min(by_layer),
        "pages_of_1": ratio(state.permute(2, 0, 1, 3, 4), token_bytes // 2),
        "all_layers_in_pages_of_64": ratio(state.permute(2, 1, 0, 3, 4), 32 * token_bytes * len(state)),
    }


def timed(samples: dict[str, list[float]], name: str, call: Callable[..., int], *arguments: object) -> int:
    began, used = time.perf_counter(), time.process_time()
    tokens = call(*arguments)
    samples.setdefault(f"{name}_ms", []).append(1000 * (time.perf_counter() - began))
    samples.setdefault(f"{name}_cpu_ms", []).append(1000 * (time.process_time() - used))
    return tokens


def times(pool: rangewell.Pool, state: torch.Tensor, rounds: int) -> dict[str, dict[str, float]]:
    """The forms take turns. The processor time is the client's alone."""
    layout = kv.Layout("model", "bfloat16", len(state), state[0, 0].nbytes, BLOCK)
    caches = {form: kv.PrefixCache(pool, layout, code_bf16=form == "coded") for form in ("plain", "coded")}
    samples: dict[str, dict[str, list[float]]] = {form: {} for form in caches}
    into, tokens = torch.empty_like(state), state.shape[1]
    for _ in range(rounds):
        for form, cache in caches.items():
            prompt = kv.Prompt.from_hashes([os.urandom(8) for _ in range(tokens // BLOCK)], BLOCK)
            saved = timed(samples[form], "save", cache.save, prompt, kv.Tensors(list(state)))
            match = cache.match(prompt)
            loaded = timed(samples[form], "load", cache.load, match, kv.Tensors(list(into.zero_())))
            if not saved == loaded == tokens or not torch.equal(
                into.view(torch.int16), state.view(torch.int16)
            ):
                raise SystemExit(f"The {form} state did not come back")
    return {
        form: {name: round(statistics.median(values), 1) for name, values in own.items()}
        for form, own in samples.items()
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("models", nargs="*", default=MODELS)
    parser.add_argument("--rounds", type=int, default=15)
    args = parser.parse_args()
    states = {name: states_of(name) for name in args.models}
    torch.set_num_threads(1)  # Its other threads would spin while a call is timed.
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as servers:
        address = run_rangewell(servers, Path(folder), 2 << 30)["address"]
        for name, own in states.items():
            report = {"model": name, "bytes": own["prose"].nbytes} | {kind: ratios(own[kind]) for kind in own}
            for route, shared in (("local", "1"), ("tcp", "0")):
                os.environ["RANGEWELL_SHARED_MEMORY"] = shared
                with rangewell.connect(address) as pool:
                    report[route] = times(pool, own["prose"], args.rounds)
            print(json.dumps(report), flush=True)


if __name__ == "__main__":
    main()

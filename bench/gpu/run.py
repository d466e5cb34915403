"""What `make bench-gpu` runs: a pool on this machine, and its GPU. docs/gpu.md explains the figures.

With --rehearse it runs small on a CPU, to check this program. Its figures then mean nothing.
"""

import argparse
import contextlib
import json
import os
import pathlib
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from unittest import mock

import decode
import first_token
import prefill
import torch
import transfers
import transformers

import rangewell

ROOT = pathlib.Path(__file__).resolve().parents[2]

LLAMA_8B = {
    "vocab_size": 128_256,
    "hidden_size": 4096,
    "intermediate_size": 14_336,
    "num_hidden_layers": 32,
    "num_attention_heads": 32,
    "num_key_value_heads": 8,
    "max_position_embeddings": 65_536,
}
TINY = LLAMA_8B | {"vocab_size": 256, "hidden_size": 256, "intermediate_size": 256, "num_hidden_layers": 2}


@contextlib.contextmanager
def running_pool(program: pathlib.Path, memory: str) -> Iterator[dict[str, rangewell.Pool]]:
    """Two nodes, which each hold every object. The "remote" client reaches them only over TCP."""
    with tempfile.TemporaryDirectory() as folder:
        command = [program, "up", "--nodes=2", "--replicas=2", f"--memory={memory}", f"--dir={folder}"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as up:
            try:
                up.stdout.readline()
                address = json.loads(pathlib.Path(folder, "cluster.json").read_text())["address"]
                with mock.patch.dict(os.environ, RANGEWELL_SHARED_MEMORY="0"):
                    remote = rangewell.connect(address)
                with remote, rangewell.connect(address) as local:
                    yield {"local": local, "remote": remote}
            finally:
                up.terminate()


def seeded_model(shape: dict[str, int], device: str) -> transformers.LlamaForCausalLM:
    torch.manual_seed(0)
    with torch.device(device):
        config = transformers.LlamaConfig(**shape)
        return transformers.AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16).eval()


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--program", type=pathlib.Path, default=ROOT / "build/bin/rangewell")
    parser.add_argument("--output", type=pathlib.Path, default=ROOT / "bench/results/gpu.json")
    parser.add_argument("--rounds", type=int, default=5, help="of each transfer; the model gets three")
    # Checks this program where there is no GPU; it gains nothing else. It is off because its figures mean
    # nothing. Turn it on before spending a GPU's time (journal/into-the-gpu.md).
    parser.add_argument("--rehearse", action="store_true")
    args = parser.parse_args()
    if not args.rehearse and not torch.cuda.is_available():
        sys.exit("This benchmark needs an NVIDIA GPU, and torch finds none.")
    device, shape, layers, memory, seconds = (
        ("cpu", TINY, 8, "1GiB", 0.1) if args.rehearse else ("cuda", LLAMA_8B, 80, "16GiB", 1.0)
    )
    lengths, prefixes = ((64, 256), (64,)) if args.rehearse else ((1024, 8192), (1024, 8192, 32_768))

    model, engine = seeded_model(shape, device), transfers.Engine(layers, max(lengths), device)
    by_length: dict[int, dict] = {}
    first_tokens = {}
    with running_pool(args.program, memory) as pools:
        # A node's memory is slow the first time that it is written, and the first time that a GPU reads it.
        warm_up = transfers.measure(engine, *pools.values(), max(lengths), rounds=3)
        decoder = decode.Decoder(model)
        for tokens in lengths:
            by_length[tokens] = transfers.measure(engine, *pools.values(), tokens, args.rounds)
            by_length[tokens] |= decode.measure(decoder, engine, pools["local"], tokens, 3, seconds)
            by_length[tokens] |= prefill.measure(model, engine, pools["local"], tokens, max(lengths), 3)
            print(tokens, json.dumps(by_length[tokens]), file=sys.stderr)
        for tokens in prefixes:
            first_tokens[tokens] = first_token.measure(model, pools, tokens, rounds=3)
            print(tokens, json.dumps(first_tokens[tokens]), file=sys.stderr)

    worse = {"local_over_bus": min, "remote_over_host": min, "save_over_host": min, "decode_slowdown": max}
    worse |= {"beside_prefill_over_idle": min, "prefill_slowdown": max}
    summary = {name: pick(each[name] for each in by_length.values()) for name, pick in worse.items()}
    summary["pinned_bytes"] = engine.memory.counters().get("pinned_bytes", 0)
    print(json.dumps(summary))
    if not args.rehearse:
        machine = {"gpu": torch.cuda.get_device_name(), "cores": os.cpu_count(), "torch": torch.__version__}
        report = (
            summary | machine | {"by_tokens": by_length, "first_token_ms": first_tokens, "warm_up": warm_up}
        )
        args.output.write_text(json.dumps(report, indent=1) + "\n")


if __name__ == "__main__":
    main()

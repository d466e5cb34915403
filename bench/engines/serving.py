"""Compares vLLM servers with no connector, Rangewell, Mooncake and LMCache, and checks Rangewell's targets.

    make bench-engines

The four take turns at the same prompts, so that a busy spell of the machine hits them all. Each store has its
memory in another process of this host. It prints one JSON object, and fails if a target is missed.
"""

import argparse
import collections
import contextlib
import json
import os
import random
import re
import signal
import statistics
import sys
import tempfile
import time
from pathlib import Path

import transformers
import vllm_engines

PREFIX_TOKENS, TAIL_TOKENS, TURN_TOKENS, FRESH_TOKENS = 2048, 32, 240, 512
CHATS = 4  # In each round. Their next turns run all at once.
PEERS = ("mooncake", "lmcache")
SPIN_SECONDS = 1  # vLLM's processes spin for so long after their last step.


class Trial:
    def __init__(self, engines: dict[str, vllm_engines.Engine], model: str, *, bf16: bool) -> None:
        self.engines = engines
        self._bf16 = bf16  # How requests happen to be batched can then change an answer.
        self.samples: dict[str, dict[str, list[float]]] = collections.defaultdict(dict)
        self.answers: collections.Counter[str] = collections.Counter()
        self.wrong: collections.Counter[str] = collections.Counter()
        self._random = random.Random(0)
        vocabulary = transformers.AutoTokenizer.from_pretrained(model).get_vocab()
        self._words = sorted(word[1:] for word in vocabulary if re.fullmatch("Ġ[a-z]{3,}", word))

    def text(self, tokens: int) -> str:
        return "".join(f" {word}" for word in self._random.choices(self._words, k=tokens))

    def turns(self, figure: str, prompts: list[str], names: list[str] | None = None) -> None:
        """One prompt measures the wait for its first token, and several measure requests a second."""
        names, results = names or list(self.engines), {}
        for name in self._random.sample(names, len(names)):
            results[name] = self.engines[name].bench(prompts, 4 if len(prompts) == 1 else 16, CHATS)
            if (figure, name) == ("hit_ms", "none"):
                self._hit_own_cache(prompts[0])
            self.engines[name].empty_own_cache()
            time.sleep(SPIN_SECONDS)
        for name, result in results.items():
            value = result["median_ttft_ms" if len(prompts) == 1 else "request_throughput"]
            self.samples[figure].setdefault(name, []).append(float(value))
            pairs = zip(result["generated_texts"], results["none"]["generated_texts"], strict=True)
            kind = f"{name}_in_batches" if self._bf16 and len(prompts) > 1 else name
            self.wrong[kind] += sum(answer != right for answer, right in pairs)
            self.answers[name] += len(prompts)

    def _hit_own_cache(self, prompt: str) -> None:
        """The plain engine has just computed this prompt. Its hit is the floor for any store."""
        time.sleep(SPIN_SECONDS)
        wait = self.engines["none"].bench([prompt], 4)["median_ttft_ms"]
        self.samples["hit_ms"].setdefault("own_cache", []).append(float(wait))

    def healthy_round(self, chats: int) -> None:
        prefixes = [self.text(PREFIX_TOKENS) for _ in range(chats)]
        for prefix in prefixes:
            self.turns("miss_ms", [prefix + self.text(TAIL_TOKENS)])
            self.turns("hit_ms", [prefix + self.text(TAIL_TOKENS)])
        self.turns("requests_per_s", [prefix + self.text(TURN_TOKENS) for prefix in prefixes * 2])

    def broken_round(self, figure: str) -> None:
        self.turns(figure, [self.text(FRESH_TOKENS) for _ in range(2 * CHATS)], ["none", "rangewell"])

    def ratio(self, figure: str, other: str, one: str = "rangewell") -> float:
        """One's over the other's: the median of their turns at the same prompts."""
        pairs = zip(self.samples[figure][one], self.samples[figure][other], strict=True)
        return round(statistics.median(ours / theirs for ours, theirs in pairs), 3)

    def targets(self) -> dict[str, dict]:
        limits = {
            "hit_over_best_peer": (max(self.ratio("hit_ms", peer) for peer in PEERS), "at_most", 0.5),
            "rate_over_best_peer": (min(self.ratio("requests_per_s", peer) for peer in PEERS), "at_least", 1),
            "miss_over_plain": (self.ratio("miss_ms", "none"), "at_most", 1.03),
            "paused_rate_over_plain": (self.ratio("paused_requests_per_s", "none"), "at_least", 0.95),
            "dead_rate_over_plain": (self.ratio("dead_requests_per_s", "none"), "at_least", 0.95),
            "wrong_answers": (self.wrong["rangewell"], "at_most", 0),
        }
        return {
            name: {"is": value, kind: limit, "met": value <= limit if kind == "at_most" else value >= limit}
            for name, (value, kind, limit) in limits.items()
        }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "--model", default="HuggingFaceTB/SmolLM2-135M-Instruct", help="with a byte-level tokenizer"
    )
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument(
        "--bf16",
        action="store_true",
        help="compare bf16 state with and without its code, and leave out the peers, faults and targets",
    )
    args = parser.parse_args()
    os.environ.update(VLLM_NO_USAGE_STATS="1", LMCACHE_TRACK_USAGE="false", DO_NOT_TRACK="1")
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as servers:
        engines, pool = vllm_engines.start(servers, Path(folder), args.model, bf16=args.bf16)
        trial = Trial(engines, args.model, bf16=args.bf16)
        warm_up = trial.text(FRESH_TOKENS + TAIL_TOKENS)
        for _ in range(2):
            trial.turns("warm_up", [warm_up])
        del trial.samples["warm_up"]
        for _ in range(args.rounds):
            trial.healthy_round(CHATS)
        loaded = {name: engine.tokens_loaded() for name, engine in engines.items()}
        for fault, figure in () if args.bf16 else ((signal.SIGSTOP, "paused"), (signal.SIGKILL, "dead")):
            for process in pool:
                os.kill(process, fault)
            for _ in range(args.rounds):
                trial.broken_round(f"{figure}_requests_per_s")
    targets = {} if args.bf16 else trial.targets()
    report = {"model": args.model, "cores": len(os.sched_getaffinity(0)), "load_average": os.getloadavg()[1]}
    for figure, by_name in trial.samples.items():
        report[figure] = {name: [round(value, 2) for value in values] for name, values in by_name.items()}
    if args.bf16:
        for form in ("", "_tcp"):
            report[f"coded{form}_over_plain"] = {
                figure: trial.ratio(figure, f"plain{form}", f"coded{form}") for figure in trial.samples
            }
    else:
        report["own_cache_over_best_peer"] = max(trial.ratio("hit_ms", peer, "own_cache") for peer in PEERS)
    report |= {"tokens_loaded": loaded, "answers": trial.answers, "wrong": trial.wrong, "targets": targets}
    print(json.dumps(report))
    if missed := [name for name, target in targets.items() if not target["met"]]:
        sys.exit(f"Missed: {', '.join(missed)}")


if __name__ == "__main__":
    main()

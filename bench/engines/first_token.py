"""Times the first token of three running vLLM servers of one model, at several prefix lengths.

    python3 bench/engines/first_token.py --plain URL --first URL --second URL

`plain` has no connector. `first` and `second` share a pool. Each new prefix goes to `plain` (no pool), to
`first` (a miss, which fills the pool), and to `second` (a hit). Prints one JSON object for each length.
"""

import argparse
import json
import random
import re
import statistics
import time
import urllib.request


def first_token(url: str, prompt: list[int]) -> tuple[float, int]:
    """Milliseconds until the answer to a request for one token, and that token."""
    body = json.dumps(
        {"prompt": prompt, "max_tokens": 1, "temperature": 0, "return_token_ids": True}
    ).encode()
    request = urllib.request.Request(f"{url}/v1/completions", body, {"Content-Type": "application/json"})
    began = time.perf_counter()
    with urllib.request.urlopen(request, timeout=600) as response:
        (token,) = json.load(response)["choices"][0]["token_ids"]
    return (time.perf_counter() - began) * 1000, token


def pool_hits(url: str) -> int:
    with urllib.request.urlopen(f"{url}/metrics", timeout=10) as response:
        text = response.read().decode()
    return int(sum(map(float, re.findall(r"^vllm:external_prefix_cache_hits_total\S* (\S+)", text, re.M))))


def measure(args: argparse.Namespace, length: int, repeats: int) -> dict:
    waits: dict[str, list[float]] = {"no_pool_ms": [], "miss_ms": [], "hit_ms": []}
    hits, same = pool_hits(args.second), 0
    for _ in range(repeats):
        prefix, one, other = (
            random.choices(range(1000), k=count) for count in (length, args.tail, args.tail)
        )
        waits["miss_ms"].append(first_token(args.first, prefix + one)[0])
        time.sleep(args.save_seconds)
        plain_wait, plain_token = first_token(args.plain, prefix + other)
        hit_wait, hit_token = first_token(args.second, prefix + other)
        waits["no_pool_ms"].append(plain_wait)
        waits["hit_ms"].append(hit_wait)
        same += plain_token == hit_token
    return {
        "prefix_tokens": length,
        **{name: round(statistics.median(each), 1) for name, each in waits.items()},
        "hit_ms_range": [round(min(waits["hit_ms"]), 1), round(max(waits["hit_ms"]), 1)],
        "share_of_prefix_hit": (pool_hits(args.second) - hits) / (length * repeats),
        "same_token": f"{same}/{repeats}",
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    for server in ("--plain", "--first", "--second"):
        parser.add_argument(server, required=True, metavar="URL")
    parser.add_argument("--prefixes", type=int, nargs="+", default=[128, 512, 2048, 8192], help="in tokens")
    parser.add_argument("--tail", type=int, default=32, help="tokens of its own that each prompt ends with")
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--save-seconds", type=float, default=0.2, help="time that `first` gets for its save")
    args = parser.parse_args()
    measure(args, min(args.prefixes), repeats=1)  # Connects to the pool and warms the kernels.
    for length in args.prefixes:
        print(json.dumps(measure(args, length, args.repeats)), flush=True)


if __name__ == "__main__":
    main()

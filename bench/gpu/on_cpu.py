"""The transfers of run.py with no GPU: the pipeline's threads copy to pages in host memory instead.

It shows what cutting a transfer into chunks costs, and nothing about a GPU or its bus.
"""

import argparse
import json

import run
import transfers


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tokens", type=int, nargs="+", default=[1024, 4096])
    parser.add_argument("--rounds", type=int, default=5)
    args = parser.parse_args()
    engine = transfers.Engine(80, max(args.tokens), "cpu")
    with run.running_pool(run.ROOT / "build/bin/rangewell", "6GiB") as pools:
        transfers.measure(engine, *pools.values(), max(args.tokens), rounds=1)
        by_tokens = {n: transfers.measure(engine, *pools.values(), n, args.rounds) for n in args.tokens}
    print(json.dumps(by_tokens))


if __name__ == "__main__":
    main()

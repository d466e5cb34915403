#!/usr/bin/env python3
"""Reports the reads of some hosts second by second, as JSON: all of them, and those of acknowledged objects.

It judges nothing, so use it beside `rangewell-bench merge`. Seconds count from --start-at.
"""

import argparse
import collections
import json
import math
from collections.abc import Iterable
from pathlib import Path
from typing import Any, NamedTuple


class Read(NamedTuple):
    due: float
    key: str
    wait_ms: float  # A failure counts as at least its deadline.
    outcome: str


def read_of(call: dict[str, Any]) -> Read:
    wait_ms = 1000 * (call.get("end", call["t"]) - call["t"])
    if call.get("code") in ("ok", "miss") and wait_ms <= call["deadline_ms"]:
        return Read(call["t"], call["key"], wait_ms, call["code"])
    return Read(call["t"], call["key"], max(wait_ms, call["deadline_ms"]), "failure")


def summarize(reads: list[Read]) -> dict[str, float]:
    waits = sorted(read.wait_ms for read in reads)
    outcomes = collections.Counter(read.outcome for read in reads)
    p99 = waits[math.ceil(0.99 * len(waits)) - 1]
    return {
        "reads": len(reads),
        "misses": outcomes["miss"],
        "failures": outcomes["failure"],
        "p99_ms": round(p99, 1),
    }


def report(reads: Iterable[Read]) -> dict[str, object]:
    seconds = collections.defaultdict(list)
    for read in reads:
        seconds[int(read.due)].append(read)
    by_second = [{"second": second, **summarize(seconds[second])} for second in sorted(seconds)]
    return {**summarize([read for second in seconds.values() for read in second]), "by_second": by_second}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", type=Path, nargs="+", help="every share's, so that all puts are known")
    parser.add_argument("--without", type=int, nargs="+", default=[], help="hosts whose reads are left out")
    args = parser.parse_args()

    reads: list[Read] = []
    acknowledged: dict[str, float] = collections.defaultdict(lambda: math.inf)
    for record in args.records:
        with record.open() as lines:
            warm_up = json.loads(next(lines))["warm_up"]
            for call in map(json.loads, lines):
                if call["op"] == "put" and call.get("code") == "ok":
                    acknowledged[call["key"]] = min(acknowledged[call["key"]], call["end"])
                elif call["op"] == "read" and call["t"] >= warm_up and call["client"] not in args.without:
                    reads.append(read_of(call))
    known = (read for read in reads if acknowledged[read.key] <= read.due)
    print(json.dumps({"all": report(reads), "acknowledged": report(known)}))


if __name__ == "__main__":
    main()

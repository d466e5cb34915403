#!/usr/bin/env python3
"""Writes to a pool while you cut the power of its nodes, and then checks what their disks bring back.

`write` puts, removes and replaces objects of one replica, and records each call before and after it is made.
`check` reads every key. It exits with 1 if any gave bytes that the record does not allow, or an error.
"""

import argparse
import collections
import hashlib
import json
import random
import sys
import time
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import TextIO

import rangewell

ID_BYTES = 32


def contents(put_id: str) -> bytes:
    """Begins with the put's id, so a reader can tell which put it is from."""
    size = random.Random(put_id).randrange(1_000, 400_000)
    return put_id.encode() + hashlib.shake_128(put_id.encode()).digest(size)


def recorded(record: TextIO, key: str, put_id: str | None, call: Callable[[], bool]) -> None:
    """A `put_id` of None stands for a remove."""
    print(json.dumps({"key": key, "put": put_id, "acknowledged": False}), file=record, flush=True)
    try:
        if call() or put_id is None:
            print(json.dumps({"key": key, "put": put_id, "acknowledged": True}), file=record, flush=True)
    except rangewell.Error as error:
        print(f"{key}: {error}", file=sys.stderr)


def write(pool: rangewell.Pool, record: TextIO, keys: int, seconds: float, rate: float) -> None:
    def change(key: str) -> None:
        recorded(record, key, None, lambda: pool.remove(key, timeout=2))
        if random.random() < 0.8:
            put_id = uuid.uuid4().hex
            recorded(record, key, put_id, lambda: pool.put(key, contents(put_id), replicas=1, timeout=2))

    end = time.monotonic() + seconds
    while time.monotonic() < end:
        change(f"power-cut/{random.randrange(keys)}")
        time.sleep(1 / rate)


def check(pool: rangewell.Pool, record: TextIO) -> collections.Counter[str]:
    latest: dict[str, str | None] = {}  # What the last acknowledged call left.
    in_doubt: set[tuple[str, str | None]] = set()  # A call that failed may take effect at any later time.
    for call in map(json.loads, record):
        latest.setdefault(call["key"], None)
        in_doubt.add((call["key"], call["put"]))
        if call["acknowledged"]:
            latest[call["key"]] = call["put"]
            in_doubt.remove((call["key"], call["put"]))

    def verdict(key: str) -> str:
        try:
            got = bytes(pool.read(key, timeout=30))
        except rangewell.Miss:
            return "absent" if latest[key] is None or (key, None) in in_doubt else "lost"
        except rangewell.Error as error:
            print(f"{key}: {error}", file=sys.stderr)
            return "failed"
        put_id = got[:ID_BYTES].decode(errors="replace")
        if got != contents(put_id):
            return "wrong"
        return "kept" if put_id == latest[key] or (key, put_id) in in_doubt else "revived"

    return collections.Counter(map(verdict, latest))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", choices=["write", "check"])
    parser.add_argument("pool", help="meta servers, HOST:PORT,...")
    parser.add_argument("record", type=Path, help="keep it on a machine that stays up")
    parser.add_argument("--keys", type=int, default=4000)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--rate", type=float, default=200, help="changes a second, at most")
    args = parser.parse_args()
    with (
        rangewell.connect(args.pool) as pool,
        args.record.open("a" if args.step == "write" else "r") as record,
    ):
        if args.step == "write":
            write(pool, record, args.keys, args.seconds, args.rate)
            return 0
        verdicts = check(pool, record)
    print(json.dumps(verdicts))
    return 1 if verdicts.keys() & {"wrong", "revived", "failed"} else 0


if __name__ == "__main__":
    sys.exit(main())

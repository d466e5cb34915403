"""What the tests of both engines use."""

import random

import numpy as np

import rangewell


def random_tokens(seed: object, count: int) -> list[int]:
    return random.Random(str(seed)).choices(range(1024), k=count)


def damage(pool: rangewell.Pool, key: str) -> None:
    """Writes an object again with the signs of its float32 numbers flipped, under valid checksums."""
    attributes = pool.stat(key).attributes
    numbers = np.frombuffer(pool.read(key), np.float32)
    assert pool.remove(key)
    assert pool.put(key, -numbers, attributes=attributes)

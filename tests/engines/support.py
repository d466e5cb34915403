"""What the tests of all engines use."""

import random

import numpy as np
import pytest

import rangewell


def random_tokens(seed: object, count: int) -> list[int]:
    return random.Random(str(seed)).choices(range(1024), k=count)


def in_one_process(*values: str):
    """A fixture's parameter whose tests are not spread over processes, so that its engines start once."""
    name = "-".join(values)
    return pytest.param(values, id=name, marks=pytest.mark.xdist_group(name))


def damage(pool: rangewell.Pool, key: str) -> None:
    """Writes an object again with the signs of its numbers flipped, under valid checksums.

    If they have 16 bits and not 32, it flips every other one.
    """
    attributes = pool.stat(key).attributes
    words = np.frombuffer(pool.read(key), np.uint32)
    assert pool.remove(key)
    assert pool.put(key, words ^ np.uint32(1 << 31), attributes=attributes)

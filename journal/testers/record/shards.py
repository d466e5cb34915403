"""Names keys so that they fall into a few shards, whose logs a modest load can then overflow. As in src/base/ids.cc."""

import functools
import itertools

MASK = (1 << 64) - 1
TABLE = [functools.reduce(lambda c, _: c >> 1 ^ 0x82F63B78 * (c & 1), range(8), i) for i in range(256)]


def shard_of(key, shards):
    crc = 0xFFFFFFFF
    for byte in key.encode():
        crc = crc >> 8 ^ TABLE[(crc ^ byte) & 255]
    value = len(key) << 32 | crc
    for _ in range(2):
        value = (value ^ value >> 32) * 0xD6E8FEB86659FD93 & MASK
    return (value ^ value >> 32) % shards


@functools.cache
def aimed(ns, key, few, shards):
    """`key` with a suffix that puts it into one of the first `few` shards."""
    return next(name for name in (f"{key}~{i}" for i in itertools.count()) if shard_of(f"{ns}/{name}", shards) < few)

"""Attention state by prompt, on top of the pool's objects and byte ranges. See docs/kv.md.

    cache = kv.PrefixCache(pool, kv.Layout("llama-3-8b", "bfloat16", 32, 4096, 16))
    prompt = kv.Prompt.from_tokens(tokens, 16)
    loaded = cache.load(cache.match(prompt), kv.Tensors(layers))
    ...  # compute tokens[loaded:]
    cache.save(prompt, kv.Tensors(layers))

This package needs neither torch nor numpy, and takes the arrays of both.
"""

from rangewell.kv.cache import PrefixCache
from rangewell.kv.hybrid import Group, Hit, HybridCache
from rangewell.kv.layout import Layout
from rangewell.kv.paged import PagedMemory
from rangewell.kv.policy import LoadPolicy
from rangewell.kv.prompt import Prompt, key_prefix
from rangewell.kv.state import Pages, State, Tensors
from rangewell.kv.tree import Match, Piece

__all__ = [
    "Group",
    "Hit",
    "HybridCache",
    "Layout",
    "LoadPolicy",
    "Match",
    "PagedMemory",
    "Pages",
    "Piece",
    "PrefixCache",
    "Prompt",
    "State",
    "Tensors",
    "key_prefix",
]

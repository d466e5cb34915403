"""Finds a batch of SGLang's pages in the pool, though the batch may begin in the middle of an object.

SGLang names each page by a hash of all tokens up to its end, and asks only about the pages that it lacks.
An object is keyed by its first page, so we need the pages before the batch. SGLang can pass those. But in
a lookup, release 1.0 leaves out the last node of its tree, which is just the part that we need. So we also
remember which object each page was seen in. An engine has loaded or saved every page that it holds, and so
has seen the object in which its prefix ends.
"""

import collections
import hashlib
import threading
from collections.abc import Sequence

import rangewell
from rangewell import kv
from rangewell.kv import coding
from rangewell.kv.link import seconds_until
from rangewell.kv.prompt import ID_BYTES, SHARED_KEYS

_MAX_REMEMBERED_PAGES = 1 << 18  # About 40 MB.

Ids = tuple[bytes, ...]


class Chains:
    """Thread-safe. What it remembers only says where to look, and never affects what matches."""

    def __init__(
        self, pool: rangewell.Pool, layout: kv.Layout, *, code_bf16: bool = coding.BY_DEFAULT
    ) -> None:
        self.cache = kv.PrefixCache(pool, layout, code_bf16=code_bf16)
        self.pool = pool
        self._lock = threading.Lock()
        self._objects: collections.OrderedDict[bytes, Ids] = collections.OrderedDict()

    def find(
        self, keys: Sequence[str], before: Sequence[str], deadline: float, prefix: str = SHARED_KEYS
    ) -> kv.Match:
        """A match whose prompt ends with `keys`, and which reaches at least to the first of them."""
        ids = ids_of(keys)
        seen = self._seen_before(ids[0])
        for lead in dict.fromkeys([ids_of(before) if seen is None else seen, ()]):
            prompt = kv.Prompt(lead + ids, self.cache.layout.block_tokens, prefix)
            match = self.cache.match(prompt, timeout=seconds_until(deadline))
            self._remember_pieces(match)
            if match.blocks >= len(lead):
                break
        return match

    def remember(self, ids: Ids) -> None:
        """Notes that an object begins with these pages."""
        with self._lock:
            for page in ids:
                self._objects[page] = ids
                self._objects.move_to_end(page)
            while len(self._objects) > _MAX_REMEMBERED_PAGES:
                self._objects.popitem(last=False)

    def _seen_before(self, page: bytes) -> Ids | None:
        """The pages before this one in the object where it was last seen, if it has been."""
        with self._lock:
            ids = self._objects.get(page)
        return ids and ids[: ids.index(page)]

    def _remember_pieces(self, match: kv.Match) -> None:
        # An object goes on past the prompt's end, or with another prompt. The match left its list at hand.
        keys = [piece.key for piece in match.pieces]
        for info in self.pool.stat_each(keys, accept_expired=True, timeout=0) if keys else ():
            if isinstance(info, rangewell.ObjectInfo):
                listed = coding.listed_ids(info)
                self.remember(tuple(listed[at : at + ID_BYTES] for at in range(0, len(listed), ID_BYTES)))


def ids_of(keys: Sequence[str]) -> Ids:
    return tuple(hashlib.blake2b(key.encode(), digest_size=ID_BYTES).digest() for key in keys)

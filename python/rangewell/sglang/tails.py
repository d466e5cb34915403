"""State that is needed only for the end of a prefix: a sliding window's pages, or a recurrent layer's.

SGLang saves it wherever a node of its tree ends, and any of those pages may end a later hit. So each is an
object of its own.
"""

import copy
from collections.abc import Sequence

import torch

import rangewell
from rangewell import kv
from rangewell.kv import erasure, padding
from rangewell.kv.link import seconds_until
from rangewell.kv.prompt import SHARED_KEYS
from rangewell.sglang.chains import ids_of
from rangewell.sglang.saves import Saves

# A match tries this many ends, from the last one back, and then this many times more in each round trip.
_FIRST_ENDS = 8
_GROWTH = 8


class Tails:
    """One of SGLang's pools. Thread-safe, and trouble in Rangewell's pool raises rangewell.Error."""

    def __init__(
        self, layout: kv.Layout, tensors: Sequence[torch.Tensor], page_slots: int, saves: Saves
    ) -> None:
        """Each tensor has a row for each page. SGLang names a page by `page_slots` slots."""
        self.layout = layout
        self._tensors = tensors
        self._page_slots = page_slots
        self._saves = saves
        self._prefix = SHARED_KEYS

    def under(self, prefix: str) -> "Tails":
        """The same, for pages whose keys begin so."""
        tails = copy.copy(self)
        tails._prefix = prefix
        return tails

    def ends(self, pool: rangewell.Pool, pages: Sequence[str], needed: int, deadline: float) -> set[int]:
        """The longest counts of `pages` whose last `needed` the pool holds."""
        held: list[bool] = []  # For the pages from `first` on.
        first, tried = len(pages), _FIRST_ENDS
        while first:
            first, stop = max(len(pages) - needed - tried, 0), first
            answers = pool.stat_each(self._keys(pages[first:stop]), seconds_until(deadline), fail_fast=True)
            held[:0] = (isinstance(answer, rangewell.ObjectInfo) for answer in answers)
            ends, run = set(), 0
            for count, is_held in enumerate(held, first + 1):
                run = run + 1 if is_held else 0
                if run >= min(needed, count):
                    ends.add(count)
            if ends:
                return ends
            tried *= _GROWTH
        return set()

    def load(self, pool: rangewell.Pool, pages: Sequence[str], slots: torch.Tensor, deadline: float) -> None:
        whole = [(0, self.layout.block_bytes)]
        objects = self._objects(pages, self._tensors, self._rows(slots))
        reads = [rangewell.ObjectRead(key, whole, rows) for key, rows in objects]
        expired = not erasure.is_erasable(self._prefix)
        pool.read_many(reads, accept_expired=expired, fail_fast=True, timeout=seconds_until(deadline))

    def save(
        self,
        pool: rangewell.Pool,
        pages: Sequence[str],
        slots: torch.Tensor,
        deadline: float,
        arrived: float | None = None,
    ) -> int:
        """Returns how many pages were new. `arrived` is when they were last asked for."""
        objects = self._objects(pages, *self._saves.to_send(self._tensors, self._rows(slots)))
        filling = bytes(max(padding.LEAST_OBJECT_BYTES - self.layout.block_bytes, 0))
        outcomes = pool.put_many(
            [(key, [*rows, filling]) for key, rows in objects],
            seconds_until(deadline),
            _as_of=erasure.as_of(self._prefix, arrived),
        )
        for outcome in outcomes:
            if isinstance(outcome, Exception):
                raise outcome
        return outcomes.count(True)

    def last_key(self, pages: Sequence[str]) -> str:
        return self._keys(pages[-1:])[0]

    def _keys(self, pages: Sequence[str]) -> list[str]:
        return [self.layout.key(page, self._prefix) for page in ids_of(pages)]

    def _rows(self, slots: torch.Tensor) -> list[int]:
        return list((slots[:: self._page_slots] // self._page_slots).tolist())

    def _objects(
        self, pages: Sequence[str], tensors: Sequence[torch.Tensor], rows: list[int]
    ) -> list[tuple[str, list[torch.Tensor]]]:
        buffers = ([tensor[row] for tensor in tensors] for row in rows)
        return list(zip(self._keys(pages), buffers, strict=True))

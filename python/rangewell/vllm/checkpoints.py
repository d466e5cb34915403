"""Finds the pages from which a request can be saved, and keeps them until it has been.

A request lets go of the pages that leave its sliding windows, and of its earlier recurrent states. But vLLM's
own prefix cache keeps them at two tokens: the end of the prompt, and where the prompt parts from an earlier
one. So the pool is given what that cache has.
"""

import collections
import contextlib
from collections.abc import Callable, Iterable, Mapping, Sequence

from vllm.v1.core.block_pool import BlockPool
from vllm.v1.request import Request

from rangewell import kv
from rangewell.vllm.pauses import set_free


class Checkpoints:
    def __init__(
        self, blocks: BlockPool, groups: Mapping[int, kv.Group], knows_page: Callable[[int], bool]
    ) -> None:
        """`groups` has one for each of vLLM's tables whose pages the pool keeps. See `Origins.knows_page`."""
        self._blocks = blocks
        self._groups = groups
        self._knows_page = knows_page
        self._held: collections.Counter[int] = collections.Counter()

    def find(
        self, request: Request, tables: Sequence[list[int]], wanted: Iterable[int]
    ) -> tuple[list[int], list[list[int]]]:
        """Returns those of the wanted tokens at which every group has known state, and the pages for them.

        `tables` has the pages that the request still owns. A block that is not needed gets the null page.
        """
        null = self._blocks.null_block.block_id
        page_ids = [[null] * len(table) for table in tables]

        def page_of(table: int, block: int) -> int:
            group = self._groups[table]
            # A recurrent group's table has its running state, which is past any block's end.
            if group.reach != 1 and tables[table][block] != null:
                return tables[table][block]
            last_hash = (block + 1) * group.block_tokens // self._blocks.hash_block_size - 1
            cached = self._blocks.get_cached_block(request.block_hashes[last_hash], [table])
            return int(cached[0].block_id if cached else null)

        checkpoints = []
        for tokens in wanted:
            needed = {table: group.blocks_needed(tokens) for table, group in self._groups.items()}
            pages = {table: [page_of(table, block) for block in blocks] for table, blocks in needed.items()}
            if all(page != null and self._knows_page(page) for each in pages.values() for page in each):
                checkpoints.append(tokens)
                for table, blocks in needed.items():
                    page_ids[table][blocks.start : blocks.stop] = pages[table]
        return checkpoints, page_ids

    def has_room_for(self, page_ids: Sequence[list[int]]) -> bool:
        """Whether the engine would still have half of its pages."""
        return bool(len(set(self._pages(page_ids)).union(self._held)) <= self._blocks.num_gpu_blocks // 2)

    def hold(self, page_ids: Sequence[list[int]]) -> None:
        """The pages then keep their bytes until `release`, though their request ends or is preempted."""
        pages = self._pages(page_ids)
        self._held.update(pages)
        self._blocks.touch([self._blocks.blocks[page] for page in pages])

    def release(self, page_ids: Sequence[list[int]]) -> None:
        pages = self._pages(page_ids)
        for page in pages:
            self._held[page] -= 1
            if not self._held[page]:
                del self._held[page]
        # vLLM evicts in this order, and a prompt's end is of no use without its beginning.
        self._blocks.free_blocks([self._blocks.blocks[page] for page in reversed(pages)])

    def pages_set_free(self) -> contextlib.AbstractContextManager[None]:
        return set_free(self._blocks, self._held.elements())

    def _pages(self, page_ids: Sequence[list[int]]) -> list[int]:
        null = self._blocks.null_block.block_id
        return [page for table in page_ids for page in table if page != null]

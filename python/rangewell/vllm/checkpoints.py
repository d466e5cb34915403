"""Finds the pages from which a finished request can be saved, and keeps them until it has been.

A request has by then let go of the pages that left its sliding windows, and of its earlier recurrent states.
But vLLM's own prefix cache keeps them at two tokens: the end of the prompt, and where the prompt parts from
an earlier one. So the pool is given what that cache has.
"""

from collections.abc import Sequence

from vllm.v1.core.block_pool import BlockPool
from vllm.v1.core.kv_cache_utils import KVCacheBlock
from vllm.v1.request import Request

from rangewell import kv
from rangewell.kv.hybrid import alignment_of


class Checkpoints:
    def __init__(self, blocks: BlockPool, groups: Sequence[kv.Group]) -> None:
        self._blocks = blocks
        self._groups = groups
        self._held: dict[str, list[KVCacheBlock]] = {}
        self._page_ids: dict[str, set[int]] = {}  # Those that the request still owns, too.

    def __len__(self) -> int:
        """The requests whose pages are being kept."""
        return len(self._held)

    def find(
        self, request: Request, tables: Sequence[list[int]]
    ) -> tuple[list[int], list[list[int]], list[KVCacheBlock]]:
        """Returns the tokens at which every group has its state, and each group's pages for those.

        `tables` has the pages that the request still owns. The others, from vLLM's cache, are returned last.
        """
        computed = min(request.num_computed_tokens - request.num_in_flight_tokens, request.num_tokens - 1)
        wanted = [computed]
        if any(group.reach is not None for group in self._groups):
            wanted += [request.shared_prefix_boundary, request.num_prompt_tokens - 1]
        alignment = alignment_of(self._groups)
        aligned = sorted({min(tokens, computed) // alignment * alignment for tokens in wanted})

        # A recurrent group's table has its running state, which is past any block's end.
        null = self._blocks.null_block.block_id
        page_ids = [
            [null] * len(table) if group.reach == 1 else list(table)
            for group, table in zip(self._groups, tables, strict=True)
        ]
        checkpoints, held = [], []
        for tokens in aligned:
            cached = {
                (index, block): self._cached(request, index, block)
                for index, group in enumerate(self._groups)
                for block in group.blocks_needed(tokens)
                if page_ids[index][block] == null
            }
            if tokens > 0 and None not in cached.values():
                checkpoints.append(tokens)
                held += cached.values()
                for (index, block), page in cached.items():
                    page_ids[index][block] = page.block_id
        return checkpoints, page_ids, held

    def hold(self, request_id: str, tables: Sequence[list[int]], cached: list[KVCacheBlock]) -> bool:
        """Saves leave the engine half of its pages. One alone may have more, so that any can be saved.

        If there was room, `release` must follow.
        """
        pages = {page.block_id for page in cached}.union(*tables)
        if self._held and len(pages.union(*self._page_ids.values())) > self._blocks.num_gpu_blocks // 2:
            return False
        self._blocks.touch(cached)
        self._held[request_id], self._page_ids[request_id] = cached, pages
        return True

    def release(self, request_id: str) -> None:
        self._page_ids.pop(request_id, None)
        self._blocks.free_blocks(self._held.pop(request_id, ()))

    def _cached(self, request: Request, group: int, block: int) -> KVCacheBlock | None:
        end = (block + 1) * self._groups[group].block_tokens
        found = self._blocks.get_cached_block(
            request.block_hashes[end // self._blocks.hash_block_size - 1], [group]
        )
        return found[0] if found else None

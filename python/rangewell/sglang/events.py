"""Adds to SGLang's KV events what this host's node holds, as pages in the medium "EXTERNAL".

They name no owner, since Dynamo's indexer skips the events of any that it does not know.
"""

import functools
import logging
import queue
from typing import Any

import msgspec
from sglang.srt.disaggregation.kv_events import BlockRemoved, BlockStored, StorageMedium
from sglang.srt.managers.cache_controller import HiCacheController

from rangewell import kv
from rangewell.kv.residency import Residency
from rangewell.kv.settings import Settings

_MEDIUM = StorageMedium.EXTERNAL.value
_MAX_BATCHES = 1024


class Events:
    def __init__(self, settings: Settings, local_node: str, layout: kv.Layout) -> None:
        self._batches: queue.Queue[list[BlockStored | BlockRemoved]] = queue.Queue(_MAX_BATCHES)
        log = logging.getLogger("rangewell.sglang")
        self._residency: Residency[BlockStored] = Residency(settings, local_node, layout, self._send, log)
        HiCacheController.reset = functools.partialmethod(_reset, HiCacheController.reset, self._residency)

    @property
    def waiting(self) -> int:
        return self._batches.qsize()

    def used(self, prompt: kv.Prompt, keys: list[str], described: dict[str, BlockStored]) -> None:
        """The prompt ends with the pages of `keys`. SGLang has `described` those that routers may hear of."""
        events = [None] * (len(prompt.ids) - len(keys)) + [described.get(key) for key in keys]
        self._residency.used(prompt, lambda: events)

    def take(self) -> list[BlockStored | BlockRemoved]:
        """One batch, since SGLang would let a page's going and its coming back cancel out."""
        return [] if self._batches.empty() else self._batches.get()

    def withdraw(self) -> None:
        self._residency.withdraw()

    def close(self) -> None:
        self._residency.close()

    def _send(self, stored: bool, events: list[BlockStored]) -> None:
        if stored:
            self._batches.put([msgspec.structs.replace(event, medium=_MEDIUM) for event in events])
        else:
            self._batches.put(
                [BlockRemoved(block_hashes=each.block_hashes, medium=_MEDIUM) for each in events]
            )


def _reset(controller: HiCacheController, reset: Any, residency: Residency[BlockStored]) -> None:
    """SGLang doesn't tell a back end that it has emptied its own cache."""
    reset(controller)
    residency.repeat()

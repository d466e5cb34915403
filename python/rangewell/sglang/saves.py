"""Takes host memory back from the saves when SGLang cannot do without it.

SGLang locks a save's pages in host memory while it waits in a queue that has no bound. Under `write_back`,
evicting from the device needs room there, or else drops a subtree of which no page may be locked. If neither
works, the scheduler ends itself. So all saves that are under way are then given up, and their pages unlocked.
A put cannot be called back, so under that policy it sends a copy.

A match or a load also locks the pages before its own. Those are given up next, and their prompts computed.
"""

import contextlib
import functools
import threading
import time
from collections.abc import Iterator, Sequence
from typing import Any

import torch
from sglang.srt.managers.cache_controller import HiCacheController
from sglang.srt.mem_cache.unified_radix_cache import UnifiedRadixCache

import rangewell


class Saves:
    """`give_up` is for the scheduler's thread. The rest is for the one thread on which SGLang saves."""

    def __init__(self) -> None:
        self._in_place = threading.Lock()
        self._copies = False
        self._current = 0  # SGLang's ids, which only grow.
        self._last_given_up = -1
        # When the running save locked its pages, as a `time.monotonic()`.
        self.queued_at: float | None = None

    def give_up(self, cache: UnifiedRadixCache) -> bool:
        """Whether that unlocked anything. All ranks agree, however far their own saves have come."""
        locking = [each for each in cache.ongoing_backup if each > self._last_given_up]
        if not locking:
            return False
        with self._in_place:  # Waits only for a save that began before the policy was changed to write_back.
            self._last_given_up = max(locking)
        root = cache.root_node_handle()
        for each in locking:
            cache.dec_host_lock_ref(*cache.ongoing_backup[each])
            # SGLang still awaits the save's end, and then unlocks what is listed. The root has no pages.
            cache.ongoing_backup[each] = root, cache.inc_host_lock_ref(root).to_dec_params()
        return True

    @contextlib.contextmanager
    def running(self, operation: int, policy: str, waited: float = 0.0) -> Iterator[None]:
        self.queued_at = time.monotonic() - waited
        self._current, self._copies = operation, policy == "write_back"
        with contextlib.nullcontext() if self._copies else self._in_place:
            yield

    def check(self) -> None:
        """Raises if the running save's pages may no longer be its own."""
        if self._current <= self._last_given_up:
            raise rangewell.Busy("SGLang needed the host memory that its waiting saves held")

    def to_send(
        self, tensors: Sequence[torch.Tensor], rows: list[int]
    ) -> tuple[Sequence[torch.Tensor], list[int]]:
        """Tensors and rows with the same bytes, which stay as they are until the running save ends."""
        if self._copies and rows:
            tensors = [tensor.index_select(0, torch.tensor(rows, device="cpu")) for tensor in tensors]
            rows = list(range(len(rows)))
        self.check()  # After the copy, which is good only if the pages were locked throughout.
        return tensors, rows


def _give_up_loads(cache: UnifiedRadixCache) -> bool:
    """Whether there were any. As after an abort, SGLang frees a load's own pages when it returns."""
    if cache.linker is not None:  # It would also forget what it has lent to those requests.
        return False
    locking = [each for each, load in cache.ongoing_prefetch.items() if load.anchor_lock_params is not None]
    for request in locking:
        cache._abandon_attempt(request)
    return bool(locking)


@functools.cache
def watched_saves() -> Saves:
    """The saves of this process, which are watched from the first call on."""
    saves = Saves()
    save, copy_to_host = (
        HiCacheController._page_backup_or_log,
        UnifiedRadixCache._execute_and_commit_kv_backup,
    )

    def watch_and_save(controller: HiCacheController, operation: Any) -> None:
        with saves.running(
            operation.id, controller.write_policy, time.perf_counter() - operation.enqueue_time
        ):
            save(controller, operation)

    def make_room_and_copy(cache: UnifiedRadixCache, action: Any, write_back: bool = False) -> Any:
        while True:
            tokens = copy_to_host(cache, action, write_back)
            if tokens is not None or not (write_back and cache.is_write_back):
                return tokens
            if not saves.give_up(cache) and not _give_up_loads(cache):
                return None

    HiCacheController._page_backup_or_log = watch_and_save
    UnifiedRadixCache._execute_and_commit_kv_backup = make_room_and_copy
    return saves

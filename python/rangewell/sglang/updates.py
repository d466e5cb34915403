"""Keeps transfers from getting in the way of the flush that belongs to an update of the weights.

SGLang replaces the weights first. If a save or a load is then under way, it refuses to empty its own cache,
and goes on serving from the old weights' state.
"""

import time
from typing import Any

import torch

_SLACK = 10.0  # Seconds, for a long load, and for the queue to empty behind the transfer that has begun.


def clear_the_way(scheduler: Any, message: object) -> None:
    """Call this on every rank, once the weights are distrusted, so that no more saves or matches begin."""
    if not getattr(message, "flush_cache", False) or not scheduler.running_batch.is_empty():
        return  # No flush is asked for, or SGLang refuses it in any case.
    cache = scheduler.tree_cache
    back_end = getattr(getattr(cache, "cache_controller", None), "storage_backend", None)
    longest = getattr(back_end, "longest_transfer", None)
    if longest is None:  # Ours has been detached.
        return
    # What is staged for a waiting request counts as a transfer too, and no wait ends that.
    deadline = time.monotonic() + longest + _SLACK
    while _on_any_rank(cache, cache.transfers_in_flight() and time.monotonic() < deadline):
        cache.check_hicache_events()
        time.sleep(0.005)


def _on_any_rank(cache: Any, condition: bool) -> bool:
    """The ranks must take the same number of turns, since each turn is a collective."""
    vote = torch.tensor([int(condition)], device="cpu")
    cache._all_reduce(vote, torch.distributed.ReduceOp.MAX)
    return bool(vote.item())

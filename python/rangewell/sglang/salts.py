"""Tells the back end the `cache_salt` of the pages in each call, so that their keys can show it.

SGLang hashes the salt into its names for pages, but gives a back end only those names. It may save a page
long after its request has ended, so this also notes when the last request for each salted page arrived.
"""

import contextvars
import functools
import time
from collections.abc import Callable, Mapping
from typing import Any

from sglang.srt.mem_cache.buffer_mode.pipeline import BufferModePipeline
from sglang.srt.mem_cache.hybrid_cache import hybrid_cache_controller as controller
from sglang.srt.mem_cache.unified_radix_cache import UnifiedRadixCache

from rangewell.kv.erasure import Arrivals
from rangewell.kv.prompt import SHARED_KEYS, key_prefix

_FIELD = "rangewell_salt"

_being_saved: contextvars.ContextVar[str | None] = contextvars.ContextVar(_FIELD, default=None)


def prefix_in(details: Mapping[str, Any]) -> str:
    """`details` come with a call."""
    return key_prefix(salt) if (salt := details.get(_FIELD)) else SHARED_KEYS


@functools.cache
def watch() -> Arrivals:
    """Those of the salted pages, by SGLang's names for them."""
    make, describe = controller.StorageOperation.__init__, controller._storage_trace_extra

    def make_with_salt(operation: Any, pages: Any, tokens: Any, *arguments: Any, **options: Any) -> None:
        make(operation, pages, tokens, *arguments, **options)
        # A match has the tree's key for its tokens, and a save only a list.
        operation.rangewell_salt = getattr(tokens, "cache_salt", None) or _being_saved.get()

    def describe_with_salt(operation: Any, *arguments: Any, **options: Any) -> dict[str, Any]:
        return {**describe(operation, *arguments, **options), _FIELD: operation.rangewell_salt}

    controller.StorageOperation.__init__, controller._storage_trace_extra = make_with_salt, describe_with_salt
    UnifiedRadixCache.write_backup_storage = _saving(
        UnifiedRadixCache.write_backup_storage,
        lambda cache, node: cache.tree_core.prefetch_anchor_info(node)[1],
    )
    BufferModePipeline.finish_backup_ack = _saving(
        BufferModePipeline.finish_backup_ack,
        lambda pipeline, ack: pipeline.ongoing_write_through[ack].intent.snapshot.key.cache_salt,
    )
    return _watch_arrivals()


def _watch_arrivals() -> Arrivals:
    arrivals = Arrivals()
    checkpoint = UnifiedRadixCache._checkpoint_into_tree

    def checkpoint_and_note(cache: Any, req: Any, **options: Any) -> None:
        checkpoint(cache, req, **options)
        if req.cache_salt and req.last_node is not None:
            tree, node = cache.tree_core, req.last_node
            arrived = getattr(req.time_stats, "rangewell_arrived", None)  # From a front end with our plug-in.
            arrived = arrived or time.time() - (time.perf_counter() - req.time_stats.scheduler_recv_time)
            arrivals.note([*tree.get_prefix_hash_values(node), *tree.get_hash_values(node)], arrived)

    UnifiedRadixCache._checkpoint_into_tree = checkpoint_and_note
    return arrivals


def _saving(save: Callable[[Any, Any], Any], salt_of: Callable[[Any, Any], str | None]) -> Callable[..., Any]:
    def save_with_salt(owner: Any, what: Any) -> Any:
        earlier = _being_saved.set(salt_of(owner, what))
        try:
            return save(owner, what)
        finally:
            _being_saved.reset(earlier)

    return save_with_salt

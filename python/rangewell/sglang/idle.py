"""Stands in for the back end where that may not run. It holds nothing, and takes every save for done."""

import contextlib
import functools
import logging
from collections.abc import Sequence
from typing import Any

from sglang.srt.mem_cache import hicache_storage

from rangewell.kv.metrics import NO_IDENTITY
from rangewell.kv.releases import completed

_log = logging.getLogger("rangewell.sglang")


@functools.cache
def storage(reason: str) -> type:
    _log.warning("Rangewell does not use the pool, because %s", reason)
    return completed(IdleStorage)


class IdleStorage(hicache_storage.HiCacheStorage):
    def __init__(self, config: Any, *_: Any, **__: Any) -> None:
        config.extra_config["interface_v1"] = 1
        with contextlib.suppress(Exception):  # Serving matters more than that figure.
            from rangewell.sglang.metrics import Metrics

            Metrics(config, NO_IDENTITY).record(in_use=0)

    def batch_exists(self, *_: Any, **__: Any) -> int:
        return 0

    def batch_exists_v2(self, *_: Any, **__: Any) -> Any:
        return hicache_storage.PoolTransferResult.empty()

    def batch_set_v1(self, keys: Sequence[str], *_: Any, **__: Any) -> list[bool]:
        return [True] * len(keys)  # SGLang would log each failure, and never counts on a page's staying.

    def batch_set_v2(self, transfers: Sequence[Any], *_: Any, **__: Any) -> dict[str, list[bool]]:
        return {each.name: [True] * len(each.keys or ()) for each in transfers}

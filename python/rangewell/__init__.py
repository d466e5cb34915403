"""A client for Rangewell, a shared memory pool with verified ranged reads.

Start with `connect`, or with `connect_async` under asyncio.
"""

from rangewell._async_pool import AsyncPool, connect_async
from rangewell._errors import Busy, Corrupt, Denied, Error, Miss, Timeout, Unavailable
from rangewell._pool import Pool, connect
from rangewell._types import (
    Buffers,
    Explanation,
    Key,
    ObjectInfo,
    ObjectPut,
    ObjectRead,
    Pieces,
    Ranges,
    Strided,
    strided,
)
from rangewell._view import Span, View

__all__ = [
    "AsyncPool",
    "Buffers",
    "Busy",
    "Corrupt",
    "Denied",
    "Error",
    "Explanation",
    "Key",
    "Miss",
    "ObjectInfo",
    "ObjectPut",
    "ObjectRead",
    "Pieces",
    "Pool",
    "Ranges",
    "Span",
    "Strided",
    "Timeout",
    "Unavailable",
    "View",
    "connect",
    "connect_async",
    "strided",
]

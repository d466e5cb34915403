"""The C++ client, from python/native/. Its threads never run Python code: they ring a Bell or wake a wait."""

from collections.abc import Iterable
from typing import Generic, TypeVar

from rangewell._errors import Error
from rangewell._types import Buffers, Explanation, Key, ObjectInfo, ObjectPut, Ranges

_T_co = TypeVar("_T_co", covariant=True)

class Bell:
    def fileno(self) -> int: ...
    def take(self) -> list[int]: ...

class Destination:
    def __init__(self, buffers: object, /) -> None: ...

class Call(Generic[_T_co]):
    @property
    def refused(self) -> bool: ...
    @property
    def done(self) -> bool: ...
    def wait(self) -> None: ...
    def wait_for_news(self) -> bool: ...
    def ring_on_news(self, bell: Bell, ticket: int) -> None: ...
    def take_progress(self) -> list[tuple[int, int]]: ...
    def result(self) -> _T_co: ...

class Fence:
    """A point in a stream, which copies through a pipeline wait for."""
    def signal(self) -> None:
        """Lets them go ahead, if the fence follows no stream."""

class Pipeline:
    """src/device/pipeline.h, for a GPU or (as device -1) for host memory. It lasts as long as the process."""
    def __init__(
        self,
        device: int,
        chunk_bytes: int | None = None,
        read_slots: int | None = None,
        put_slots: int | None = None,
        registered_bytes: int | None = None,
        decoder: bool = False,
    ) -> None:
        """A `decoder` is the one through which coded objects are read into host memory."""
    @property
    def device(self) -> int: ...
    def fence(self, stream: int | None) -> Fence:
        """After the work now queued on a CUDA stream, or, with None, after `Fence.signal`."""
    def counters(self) -> dict[str, int]: ...

class PageTable:
    """Where the pages of these layers lie. Each layer's first dimension is the page."""
    def __init__(self, layers: list[Buffers]) -> None: ...
    @property
    def device(self) -> int: ...
    @property
    def layers(self) -> int: ...
    @property
    def page_bytes(self) -> int: ...
    @property
    def page_runs(self) -> int: ...
    @property
    def packing(self) -> str: ...

class PageList:
    """`Buffers`: these pages of each layer in turn. With a fence, they go through its pipeline."""
    def __init__(self, table: PageTable, pages: list[int], fence: Fence | None, /) -> None: ...
    def zero(self) -> None: ...

MAX_CODED_PAGE_BYTES: int

def encode(pages: Buffers, page_bytes: int, room: Buffers, timeout: float, /) -> int:
    """Writes the slots of src/device/bf16_code.h to `room`, and returns their size, or 0 to store `pages`."""

def is_coding(page_bytes: int, slot_bytes: int, /) -> bool:
    """Whether such a page can be stored in such a slot."""

class Decoded:
    """As the `into` of a read: its ranges are whole slots, and `pages` get what those stand for."""
    def __init__(self, pages: Buffers, page_bytes: int, slot_bytes: int, /) -> None: ...

class Mapping:
    @property
    def address(self) -> int: ...
    @property
    def size(self) -> int: ...
    @property
    def retired(self) -> bool: ...

class ViewBytes:
    """The bytes of one span. It keeps their view open."""
    def __buffer__(self, flags: int) -> memoryview: ...

class View:
    def version(self) -> str: ...
    def spans(self) -> list[tuple[int, int, Mapping]]:
        """For each: its address, its length and its mapping."""
    def bytes(self) -> list[ViewBytes]: ...
    def release(self) -> None: ...

class Connection:
    def __init__(
        self,
        address: str,
        namespace: str,
        threads: int,
        timeout: float,
        token: str,
        token_file: str,
        tls_ca_file: str,
    ) -> None: ...
    def close(self) -> None: ...
    def touch(self, keys: Iterable[Key]) -> None: ...
    def quota(self, namespace: str, timeout: float) -> int | None: ...
    def status_json(self, timeout: float) -> str: ...
    def counters_json(self) -> str: ...

class Scope:
    """Its end waits for the calls that have borrowed memory. Never keep it in a variable: see scope.h."""
    def __init__(self, connection: Connection) -> None: ...
    def __enter__(self) -> Caller: ...
    def __exit__(self, *exception: object) -> None: ...

class Caller:
    # These four return None, having consumed no iterator, if the arguments are large and `large` is not set.
    def put(
        self,
        key: Key,
        data: Buffers,
        replicas: int | None,
        attributes: bytes,
        ttl: float | None,
        as_of: float | None,
        progress: bool,
        timeout: float,
        large: bool,
    ) -> Call[bool] | None: ...
    def put_many(
        self,
        items: Iterable[ObjectPut],
        replicas: int | None,
        ttl: float | None,
        as_of: float | None,
        timeout: float,
        large: bool,
    ) -> Call[list[bool | Exception]] | None: ...
    def read(
        self,
        objects: Iterable[tuple[Key, Ranges, Buffers | None, str | None]],
        accept_expired: bool,
        fail_fast: bool,
        progress: bool,
        timeout: float,
        large: bool,
    ) -> Call[list[Buffers]] | None: ...
    def stat(
        self,
        keys: Iterable[Key],
        cached: bool,
        accept_expired: bool,
        fail_fast: bool,
        timeout: float,
        large: bool,
    ) -> Call[tuple[list[ObjectInfo | Error], int]] | None:
        """Each `result()` gives the next few answers, and how many are left."""
    def view(
        self,
        key: Key,
        ranges: Ranges,
        version: str | None,
        accept_expired: bool,
        fail_fast: bool,
        timeout: float,
        large: bool,
    ) -> Call[View] | None: ...
    def remove(self, key: Key, timeout: float) -> Call[bool]: ...
    def list_keys(self, prefix: Key, cursor: bytes, timeout: float) -> Call[tuple[list[Key], bytes]]:
        """One page, and the cursor for the next. That is empty before the first page and after the last."""
    def clear(self, prefix: Key | None, timeout: float) -> Call[int]: ...
    def explain(
        self, keys: Iterable[Key], timeout: float, large: bool
    ) -> Call[tuple[list[Explanation | Error], int]] | None: ...
    def pin(
        self, keys: Iterable[Key], seconds: float, timeout: float, large: bool
    ) -> Call[tuple[list[bool | Error], int]] | None: ...
    def prefetch(
        self, keys: Iterable[Key], timeout: float, large: bool
    ) -> Call[tuple[list[bool | Error], int]] | None: ...
    def set_quota(self, namespace: str, size: int | None, timeout: float) -> Call[None]: ...
    def resize(self, node: str, size: int, timeout: float) -> Call[dict[str, int]]: ...
    def drain(self, node: str, timeout: float, cancel: bool) -> Call[None]: ...

MAX_KEYS: int

def variable(name: str, /) -> str:
    """Its value in the environment, without blanks or quotes around it."""

def user_at_other_end(socket: int, /) -> int | None:
    """Whose process has the other end of a TCP connection within this host. None if nobody's does."""

def check_pool(address: str, namespace: str, /) -> None:
    """Raises the ValueError that connecting would, if either is malformed."""

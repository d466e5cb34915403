"""The C++ client, from python/native/. Its threads never run Python code: they ring a Bell or wake a wait."""

from collections.abc import Iterable
from typing import Generic, TypeVar

from rangewell._errors import Error
from rangewell._types import Buffers, Key, ObjectInfo, ObjectPut, Ranges

_T_co = TypeVar("_T_co", covariant=True)

class Bell:
    def fileno(self) -> int: ...
    def take(self) -> list[int]: ...

class Call(Generic[_T_co]):
    @property
    def done(self) -> bool: ...
    def wait(self) -> None: ...
    def wait_for_news(self) -> bool: ...
    def ring_on_news(self, bell: Bell, ticket: int) -> None: ...
    def take_progress(self) -> list[tuple[int, int]]: ...
    def result(self) -> _T_co: ...

class Client:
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
    # These four return None, having consumed no iterator, if the arguments are large and `large` is not set.
    def put(
        self,
        key: Key,
        data: Buffers,
        replicas: int | None,
        attributes: bytes,
        progress: bool,
        timeout: float,
        large: bool,
    ) -> Call[bool] | None: ...
    def put_many(
        self, items: Iterable[ObjectPut], replicas: int | None, timeout: float, large: bool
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
    def remove(self, key: Key, timeout: float) -> Call[bool]: ...
    def drain(self, node: str, timeout: float, cancel: bool) -> None: ...
    def status_json(self, timeout: float) -> str: ...
    def counters_json(self) -> str: ...

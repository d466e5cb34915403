"""The operations that explain where objects are, and that change where they are kept."""

from collections.abc import Iterable

from rangewell import _native
from rangewell._errors import Error
from rangewell._operations import Operation, Wait, answers_for
from rangewell._types import Explanation, Key


def explain(client: _native.Caller, key: Key, timeout: float = 5.0) -> Operation[Explanation]:
    """Where an object is and in which tier, or why it is gone. It asks the holders, and is no use of it."""
    (answer,) = yield from explain_many(client, [key], timeout)
    if isinstance(answer, Exception):
        raise answer
    return answer


def explain_many(
    client: _native.Caller, keys: Iterable[Key], timeout: float = 5.0
) -> Operation[list[Explanation | Error]]:
    """Like `explain`, for up to 65,536 keys. A key's failure is returned in its place."""
    return (yield from answers_for(client.explain, (keys,), timeout))


def pin(
    client: _native.Caller, keys: Iterable[Key], seconds: float, *, timeout: float = 15.0
) -> Operation[list[bool | Error]]:
    """Keeps objects in memory for at least `seconds`, up to 30 days. It shortens no pin, but 0 ends one.

    Each key gets True, or else its failure: `Miss`, or `Busy` past the namespace's budget for pins. So test
    it with `is True`. A remove, a clear or a ttl still ends a pinned object.
    """
    return (yield from answers_for(client.pin, (keys, seconds), timeout))


def prefetch(
    client: _native.Caller, keys: Iterable[Key], *, timeout: float = 30.0
) -> Operation[list[bool | Error]]:
    """Brings objects from their holders' disks into memory, and counts as a use of them.

    Each key gets True once it is there, or else its failure. It evicts nothing, so that is `Busy` if there is
    no other way to make room.
    """
    return (yield from answers_for(client.prefetch, (keys,), timeout))


def resize(
    client: _native.Caller, node: str, size: int, *, timeout: float = 3600.0
) -> Operation[dict[str, int]]:
    """Gives the node at that address `size` bytes of memory, until it restarts.

    To shrink, it moves replicas to other nodes, last copies first, and evicts only what has nowhere to go.
    The result has `memory_before` and `memory`, and the replicas that were `moved`, `shed`, `left_on_disk`
    and `evicted`, each also with `_bytes`. After a failure the node has some size between the two.
    """
    call = client.resize(node, size, timeout)
    yield Wait(call)
    return call.result()

"""What a request may say. No I/O."""

import dataclasses
import json
from collections.abc import Callable, Sequence
from typing import Any

MAX_BYTES = 16 << 20
MAX_TOKENS = 1 << 20
_MAX_NAME = 4096
_LONGEST_PIN = 30 * 24 * 3600


@dataclasses.dataclass(frozen=True)
class Body:
    model: str = ""
    token_ids: Sequence[int] = ()
    cache_salt: str = ""
    seconds: float = 600


def _is_name(value: Any) -> bool:
    return isinstance(value, str) and 0 < len(value) <= _MAX_NAME


def _are_tokens(value: Any) -> bool:
    if not isinstance(value, list) or len(value) > MAX_TOKENS or not set(map(type, value)) <= {int}:
        return False
    return bool(min(value, default=0) >= 0 and max(value, default=0) < 1 << 32)


def _is_duration(value: Any) -> bool:
    return type(value) in (int, float) and bool(0 <= value <= _LONGEST_PIN)


_RULES: dict[str, tuple[Callable[[Any], bool], str]] = {
    "model": (_is_name, "a name or an id from /v1/models"),
    "token_ids": (_are_tokens, f"a list of at most {MAX_TOKENS} whole numbers, from 0 to 2^32 - 1"),
    "cache_salt": (_is_name, f"a string of 1 to {_MAX_NAME} characters"),
    "seconds": (_is_duration, f"a number from 0 to {_LONGEST_PIN}"),
}


def parse(data: bytes, required: Sequence[str], optional: Sequence[str] = ()) -> Body:
    """Raises ValueError for a mistake."""
    try:
        given = json.loads(data)
    except (ValueError, RecursionError) as error:
        raise ValueError(f"the body is not JSON: {error}") from None
    if not isinstance(given, dict):
        raise ValueError(f"the body must be a JSON object with {' and '.join(required)}")
    if unknown := sorted(given.keys() - {*required, *optional}):
        raise ValueError(
            f"this call takes only {', '.join([*required, *optional])}, and not {unknown!r:.200}"
        )
    given = {name: value for name, value in given.items() if value is not None}
    for name in (*required, *given):
        is_right, wanted = _RULES[name]
        if not is_right(given.get(name)):
            raise ValueError(f'"{name}" must be {wanted}')
    return Body(**given)

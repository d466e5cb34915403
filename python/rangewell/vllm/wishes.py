"""What a request asks of the pool, in its `kv_transfer_params`."""

import dataclasses
from typing import Any

_DAY = 24 * 3600
_LONGEST = {"retain": 30 * _DAY, "ttl": 365 * _DAY}


@dataclasses.dataclass(frozen=True)
class Wishes:
    """In seconds."""

    retain: float = 0  # Its state is pinned for so long after each save.
    ttl: float | None = None  # What it stores expires after so long.

    @classmethod
    def parse(cls, transfer_params: Any) -> "Wishes":
        """Raises ValueError for a mistake."""
        given = transfer_params.get("rangewell") if isinstance(transfer_params, dict) else None
        if given is None:
            return cls()
        where = '"rangewell" in kv_transfer_params'
        if not isinstance(given, dict) or not given.keys() <= _LONGEST.keys():
            raise ValueError(f'{where} must be like {{"retain": 600, "ttl": 3600}}, not {given!r:.200}')
        for name, value in given.items():
            least = 0 if name == "retain" else 0.001
            if value is not None and not (type(value) in (int, float) and least <= value <= _LONGEST[name]):
                raise ValueError(
                    f'"{name}" of {where} must be {least} to {_LONGEST[name]} seconds, not {value!r:.200}'
                )
        return cls(given.get("retain") or 0, given.get("ttl"))


def limit_in(transfer_params: Any) -> int | None:
    """The most tokens that may be stored. As in vLLM's own connectors, a negative number is no limit.

    Raises ValueError for a mistake.
    """
    limit = transfer_params.get("max_offload_tokens") if isinstance(transfer_params, dict) else None
    if limit is not None and type(limit) is not int:
        raise ValueError(
            f'"max_offload_tokens" in kv_transfer_params must be a whole number, not {limit!r:.200}'
        )
    return None if limit is None or limit < 0 else limit

"""The settings that every engine's connector takes, from wherever its engine lets a user write them."""

import dataclasses
from collections.abc import Mapping
from typing import Any, TypeVar

from rangewell import _native
from rangewell.kv import coding

S = TypeVar("S", bound="Settings")


@dataclasses.dataclass(frozen=True)
class Settings:
    """A connector adds its own by subclassing. Times are in seconds. docs/engines.md explains each."""

    pool: str = ""
    namespace: str = "default"
    model_id: str = ""
    match_timeout: float = 0.25
    load_timeout: float = 2.0
    save_timeout: float = 10.0
    code_bf16: bool = coding.BY_DEFAULT

    @classmethod
    def parse(cls: type[S], given: Mapping[str, Any], where: str) -> S:
        """Raises ValueError for a mistake, which should stop an engine at its start. `where` is for that."""
        defaults = dataclasses.asdict(cls())
        if unknown := sorted(given.keys() - defaults.keys()):
            raise ValueError(f"{where} has unknown keys {unknown}: Rangewell's are {list(defaults)}")
        for name, value in given.items():
            kind = type(defaults[name])
            if not isinstance(value, int | float if kind is float else kind):
                raise ValueError(f'"{name}" in {where} must be like {defaults[name]!r}, not {value!r}')
        settings = cls(**{"pool": _native.variable("RANGEWELL_POOL"), **given})
        if not settings.pool:
            raise ValueError(f'Name the meta servers as "pool" in {where}, or in RANGEWELL_POOL')
        _native.check_pool(settings.pool, settings.namespace)
        return settings

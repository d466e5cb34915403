"""Finds the rotary scalings that change once a prompt is long, after which its prefixes have other state."""

import math
from collections.abc import Mapping
from typing import Any


def fixed_up_to(config: Any, *, dynamic: bool = True) -> float:
    """The most tokens for which a model's scaling stays as it is for short prompts.

    `dynamic` is false for an engine that settles that kind of scaling at its start.
    """
    text = config.get_text_config()
    given = getattr(text, "rope_parameters", None) or getattr(text, "rope_scaling", None) or {}
    limits = [math.inf]
    for rope in (given, *(each for each in given.values() if isinstance(each, Mapping))):  # By kind of layer.
        kind = str(rope.get("rope_type") or rope.get("type"))
        if kind in ("longrope", "su"):
            original = "original_max_position_embeddings"
            limits.append(min(filter(None, (rope.get(original), getattr(text, original, 0))), default=0))
        if dynamic and "dynamic" in kind:
            limits.append(getattr(text, "max_position_embeddings", 0))
    return min(limits)

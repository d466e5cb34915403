"""How a test shows one of the known issues.

Only `Harm` counts as its expected failure. A test that does not reach its case fails like any other.
"""

import pytest

GRACE = 0.05  # How long after its deadline a call may end.


class Harm(Exception):
    """A promise was broken."""


def promise(kept: object, otherwise: str) -> None:
    if not kept:
        raise Harm(otherwise)


def known_issue(*, certain: bool = True) -> pytest.MarkDecorator:
    """If the harm is certain, a fix has to take this mark away."""
    return pytest.mark.xfail(raises=Harm, strict=certain, reason="one of the known issues")

"""Another client replaces a key of which this one has a placement."""

import pytest

import rangewell
from local_pool import PATIENCE

SHORT, LONG = b"s" * 1000, b"L" * 5000


@pytest.fixture
def replace(pool, shared_pool, namespace):
    """Has `pool` read the first of two versions, and returns the second's name."""

    def replace(old: bytes, new: bytes) -> str:
        with shared_pool.connect(namespace) as writer:
            assert writer.put("k", old, timeout=PATIENCE)
            assert pool.read("k", timeout=PATIENCE) == old
            assert writer.remove("k", PATIENCE) and writer.put("k", new, timeout=PATIENCE)
            return writer.stat("k", PATIENCE).version

    return replace


@pytest.mark.parametrize(
    "old, new", [(SHORT, LONG), (LONG, SHORT), (b"", LONG)], ids=["grows", "shrinks", "was empty"]
)
def test_a_whole_read_of_a_named_version_has_that_versions_size(pool, replace, old, new):
    assert pool.read("k", version=replace(old, new), accept_expired=True, timeout=PATIENCE) == new


def test_a_whole_read_fits_a_buffer_of_the_new_size(pool, replace):
    replace(LONG, SHORT)
    assert pool.read("k", into=bytearray(len(SHORT)), timeout=PATIENCE) == SHORT
    with pytest.raises(ValueError):
        pool.read("k", into=bytearray(len(SHORT) - 1), timeout=PATIENCE)


def test_a_whole_read_of_a_version_that_never_was_is_a_miss(pool, replace):
    version = replace(SHORT, LONG)
    with pytest.raises(rangewell.Miss):
        pool.read("k", version=version[:-1] + "01"[version[-1] == "0"], timeout=PATIENCE)
    with pytest.raises(ValueError):
        pool.read("k", version="malformed", timeout=PATIENCE)


def test_a_cached_stat_describes_the_new_version(pool, replace):
    version = replace(SHORT, LONG)
    assert pool.stat("k", PATIENCE, cached=True).version == version

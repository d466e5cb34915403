"""A tenant's state stays gone once its prefix has been cleared. tests/engines has that with real engines."""

import time
from collections.abc import Callable

import pytest

import rangewell
from local_pool import PATIENCE, LocalPool, eventually
from rangewell import kv
from rangewell.kv import erasure
from rangewell.kv.cache import Refused

LAYOUT = kv.Layout("model", "uint8", 1, 1024, 4)
WINDOW = kv.Group(kv.Layout("model", "window", 1, 1024, 4), 4, reach=8)
STATE = kv.Tensors([bytes(1024 * 40)])


def prompt_of(tenant: str) -> kv.Prompt:
    return kv.Prompt.from_tokens(range(40), 4, tenant=tenant)


@pytest.mark.parametrize("groups", [[kv.Group(LAYOUT, 4)], [WINDOW]], ids=["full", "window"])
def test_a_save_for_a_request_from_before_an_erasure_stores_nothing(
    pool: rangewell.Pool, groups: list[kv.Group]
) -> None:
    def save(tenant: str, arrived: float) -> list[int]:
        cache = kv.HybridCache(pool, groups)
        return cache.save(prompt_of(tenant), [STATE], [40], timeout=PATIENCE, _arrived=arrived)

    arrived = time.time()
    pool.clear(prefix=kv.key_prefix("ann"), timeout=PATIENCE)
    with pytest.raises(Refused, match="older than a clear"):
        save("ann", arrived)
    assert list(pool.keys()) == []
    assert save("", 0) != [0]  # Shared state is nobody's to erase, however old.
    assert eventually(lambda: save("ann", time.time()), despite=(Refused,)) != [0]


def test_many_puts_are_refused_each_by_its_own_key(pool: rangewell.Pool) -> None:
    def old_enough() -> float:
        """The pool may be so new that it can vouch for no earlier time."""
        date = time.time() - 5
        pool.put("probe", b"", PATIENCE, _as_of=date)
        return date + 5

    arrived = eventually(old_enough, despite=(ValueError,))
    pool.clear(prefix="ann/", timeout=PATIENCE)
    refused, stored = pool.put_many({"ann/1": b"1", "bob/1": b"1"}, PATIENCE, _as_of=arrived)
    assert isinstance(refused, ValueError) and stored is True


@pytest.mark.parametrize("date", [-1, float("nan"), 1e30, "now", True])
def test_a_bad_date_is_refused(pool: rangewell.Pool, date: object) -> None:
    with pytest.raises(ValueError, match="as_of must be"):
        pool.put("key", b"", _as_of=date)


def test_erased_state_is_not_loaded_from_a_holder_that_was_away(start_pool: Callable[..., LocalPool]) -> None:
    cluster = start_pool(nodes=3, metas=1, replicas=1)
    with cluster.connect() as engine, cluster.connect() as eraser:
        cache, prompt = kv.PrefixCache(engine, LAYOUT), prompt_of("ann")
        cache.save(prompt, STATE, timeout=PATIENCE)
        match, into = cache.match(prompt, timeout=PATIENCE), kv.Tensors([bytearray(1024 * 40)])
        assert cache.load(match, into, timeout=PATIENCE) == 40
        holder = cluster.name_at(match.pieces[0].holders[0])
        cluster.pause(holder)
        eraser.clear(prefix=prompt.key_prefix, timeout=PATIENCE)
        cluster.pause("meta:0")
        cluster.resume(holder)
        key = match.pieces[0].key
        eventually(lambda: engine.read(key, accept_expired=True), despite=(rangewell.Error,))  # It is there.
        assert cache.match(prompt).tokens == 0
        assert cache.load(match, into, timeout=1) == 0


def test_an_arrival_that_is_not_known_counts_as_the_earliest() -> None:
    arrivals, now = erasure.Arrivals(max_names=2), time.time()
    arrivals.note(["a", "b"], now + 20)
    arrivals.note(["b", "c"], now + 10)
    assert [arrivals.earliest(names) for names in (["b"], ["b", "c"])] == [now + 20, now + 10]
    assert arrivals.earliest(["a", "b"]) <= now

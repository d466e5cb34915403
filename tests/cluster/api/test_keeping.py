"""Clearing a prefix, explaining, pinning and prefetching, through Python, asyncio and the command line."""

import asyncio
import json

import pytest

import rangewell
from local_pool import contents, eventually

MIB = 1 << 20


def test_a_prefix_is_cleared_and_no_other_key(pool, shared_pool, namespace) -> None:
    pool.put_many(dict.fromkeys(["a", "a/1", "a/2", "ab", "b/1", b"\xff1"], b"x"))
    assert pool.clear(prefix="a/") == 2
    assert pool.clear(prefix=b"\xff") == 1
    result = shared_pool.run("clear", namespace, "--prefix", "b", "--yes")
    assert (result.returncode, b"removed 1 object" in result.stdout) == (0, True)
    assert sorted(pool.keys()) == ["a", "ab"]


@pytest.mark.parametrize("prefix", ["", "p" * 257])
def test_a_bad_prefix_clears_nothing(pool, shared_pool, namespace, prefix) -> None:
    pool.put("p" * 300, b"x")
    with pytest.raises(ValueError, match="1 to 256 bytes"):
        pool.clear(prefix=prefix)
    assert shared_pool.run("clear", namespace, "--prefix", prefix, "--yes").returncode == 2
    assert "p" * 300 in pool


def test_a_miss_says_why(pool, shared_pool, namespace) -> None:
    pool.put("removed", b"x")
    pool.remove("removed")
    pool.put("expired", b"x", ttl=0.01)
    eventually(lambda: "expired" not in pool)
    for key, reason in [("removed", "removed"), ("expired", "expired"), ("never", "unknown")]:
        with pytest.raises(rangewell.Miss) as miss:
            pool.read(key, [(0, 1)])
        assert miss.value.reason == pool.stat_each([key])[0].reason == pool.explain(key).reason == reason
        result = shared_pool.run("explain", key, "--namespace", namespace, "--json")
        assert (result.returncode, json.loads(result.stdout)["reason"]) == (1, reason)


def test_an_object_is_explained(pool, shared_pool, namespace) -> None:
    pool.put("k", b"abc", ttl=1000)
    assert pool.pin(["k"], 500) == [True]
    found = pool.explain("k")
    assert (found.present, found.size, found.reason) == (True, 3, None)
    assert found.tiers == dict.fromkeys(pool.stat("k").holders, "memory")
    assert 0 < found.pinned_for <= 500 < found.ttl <= 1000.001  # An expiry is rounded up.
    assert shared_pool.run("explain", "k", "--namespace", namespace).stdout.count(b"memory, pinned for") == 2


@pytest.mark.parametrize(
    ("keys", "seconds"),
    [
        ("k", 1),
        (["k", ""], 1),
        (["k", 7], 1),
        (["k"], -1),
        (["k"], float("nan")),
        (["k"], 1e9),
        (["k"], None),
    ],
)
def test_a_bad_pin_pins_nothing(pool, keys, seconds) -> None:
    pool.put("k", b"x")
    with pytest.raises(ValueError):
        pool.pin(keys, seconds)
    assert pool.explain("k").pinned_for == 0


def test_the_command_pins_what_it_finds(pool, shared_pool, namespace) -> None:
    pool.put("k", b"x")

    def pin(*arguments: str) -> int:
        return shared_pool.run("pin", *arguments, "--namespace", namespace).returncode

    assert (pin("k"), pin("k", "--for", "-1"), pool.explain("k").pinned_for) == (2, 2, 0)
    assert pin("k", "absent", "--for", "600") == 1
    assert pool.explain("k").pinned_for > 0
    assert (pin("k", "--for", "0"), pool.explain("k").pinned_for) == (0, 0)


def test_keys_that_fail_alike_share_an_exception(start_pool) -> None:
    """Making one for each would end a large call late."""
    cluster = start_pool(metas=1, nodes=1, replicas=1)
    with cluster.connect() as pool:
        cluster.pause("meta:0")
        outcomes = pool.pin([*map(str, range(65536))], 1, timeout=2)
    cluster.resume("meta:0")
    assert len(outcomes) == 65536
    assert len(set(map(id, outcomes))) < 1000


def test_under_asyncio(shared_pool, namespace) -> None:
    async def use() -> None:
        async with await rangewell.connect_async(shared_pool.address, namespace) as pool:
            await pool.put("a/k", b"x")
            assert await pool.pin(iter(["a/k"]), 60) == await pool.prefetch(["a/k"]) == [True]
            assert await pool.pin([], 60) == []
            assert await pool.clear(prefix="a/") == 1
            assert (await pool.explain("a/k")).reason == "removed"
            assert (await pool.pin(["a/k"], 60))[0].reason == "removed"

    asyncio.run(use())


def test_pins_outlast_a_flood_and_have_a_budget(start_pool) -> None:
    cluster = start_pool(nodes=2, memory="32MiB")
    with cluster.connect("chat") as chat, cluster.connect("batch") as batch:
        keys = [str(i) for i in range(12)]
        for key in keys:
            chat.put(key, contents(MIB, key))
        outcomes = dict(zip(keys, chat.pin(keys, 600), strict=True))
        pinned = [key for key in keys if outcomes[key] is True]
        assert 4 <= len(pinned) <= 8
        assert all(isinstance(outcomes[key], rangewell.Busy) for key in keys if key not in pinned)
        for i in range(100):
            assert batch.put(str(i), bytes(MIB)) and chat.put(f"flood {i}", bytes(MIB))
        assert [key for key in keys if key in chat] == pinned
        assert all(chat.read(key) == contents(MIB, key) for key in pinned)
        assert {chat.explain(key).reason for key in keys} == {None, "evicted"}


def test_a_prefetch_brings_objects_back_from_disks(start_pool) -> None:
    cluster = start_pool(nodes=1, replicas=1, memory="32MiB", disk_size="256MiB")
    with cluster.connect() as pool:
        for i in range(80):
            pool.put(str(i), contents(MIB, i))
        keys = [str(i) for i in range(12)]

        def tiers() -> set[str]:
            return {tier for found in pool.explain_many(keys) for tier in found.tiers.values()}

        assert tiers() == {"disk"}
        assert pool.prefetch(keys[1:]) == [True] * 11
        assert cluster.run("prefetch", keys[0]).returncode == 0
        assert tiers() == {"memory"}
        assert all(pool.read(str(i)) == contents(MIB, i) for i in range(80))

"""Listing, expiry and clearing, from Python and the command line. The simulator checks their times."""

import asyncio
import json
import math
import pty
import time

import pytest

import rangewell
from cluster.secured import make_token
from local_pool import PATIENCE, TRANSIENT, eventually

GRACE = 2.0
ODD_KEYS = ["a/b", "é", "two\nlines", '"quoted"', "x" * 1024, b"\xff\x00"]


def put_all(pool, keys, **options):
    assert pool.put_many(dict.fromkeys(keys, b"data"), 2 * PATIENCE, **options) == [True] * len(keys)


def listed(pool, prefix=""):
    return sorted(pool.keys(prefix, PATIENCE), key=repr)


def test_keys_gives_each_of_the_namespace_once(pool, shared_pool, namespace):
    keys = [f"key/{number}" for number in range(2500)] + ODD_KEYS
    assert listed(pool) == []
    put_all(pool, keys)
    with shared_pool.connect(namespace + "x") as neighbour:
        put_all(neighbour, ["key/1", "theirs"])
    assert listed(pool) == sorted(keys, key=repr)
    assert listed(pool, "key/249") == ["key/249"] + [f"key/249{digit}" for digit in range(10)]
    assert listed(pool, b"\xff") == [b"\xff\x00"]
    assert listed(pool, "x" * 1024) == ["x" * 1024]
    assert "key/1" in pool
    assert "theirs" not in pool

    # A cursor does not depend on the keys that it has passed.
    pages = pool.keys(timeout=PATIENCE)
    seen = [next(pages) for _ in range(20)]
    assert all(pool.remove(key, PATIENCE) for key in seen)
    assert sorted([*seen, *pages], key=repr) == sorted(keys, key=repr)


def test_an_object_expires_and_its_key_can_be_put_again(pool):
    assert pool.put("brief", b"old", PATIENCE, ttl=1.5)
    put_all(pool, ["also brief"], ttl=1.5)
    assert pool.put("long", b"data", PATIENCE, ttl=3600)
    assert not pool.put("long", b"other", PATIENCE, ttl=0.1)
    time.sleep(1.5 + GRACE)
    assert listed(pool) == ["long"]
    with pytest.raises(rangewell.Miss):
        pool.read("brief", timeout=PATIENCE)
    assert not pool.remove("also brief", PATIENCE)
    assert pool.put("brief", b"new", PATIENCE)
    assert pool.read("brief", timeout=PATIENCE) == b"new"


@pytest.mark.parametrize("ttl", [0, -1, math.nan, math.inf, 1e9, "60", True])
def test_a_bad_ttl_stores_nothing(pool, ttl):
    with pytest.raises(ValueError, match="ttl must be"):
        pool.put("k", b"data", ttl=ttl)
    with pytest.raises(ValueError, match="ttl must be"):
        pool.put_many({"k": b"data"}, ttl=ttl)
    assert not pool.contains("k", PATIENCE)


@pytest.mark.parametrize("bad", [None, 7, "x" * 1025])
def test_a_bad_prefix_or_key_raises_at_once(pool, bad):
    with pytest.raises(ValueError, match="key"):
        pool.keys(bad)
    with pytest.raises(ValueError, match="key"):
        pool.contains(bad)


def test_clear_takes_only_its_namespace(pool, shared_pool, namespace):
    put_all(pool, [str(number) for number in range(500)])
    assert pool.read("7", timeout=PATIENCE) == b"data"
    with shared_pool.connect(namespace + "x") as neighbour, shared_pool.connect(namespace) as clearer:
        put_all(neighbour, ["7"])
        counts = []
        assert 0 < clearer.clear(on_progress=counts.append) == counts[-1] <= 500
        assert neighbour.read("7", timeout=PATIENCE) == b"data"
    with pytest.raises(rangewell.Miss):
        pool.read("7", [(0, 4)], timeout=PATIENCE)
    assert listed(pool) == []
    assert pool.clear() == 0
    assert pool.put("7", b"new", PATIENCE)


def test_asyncio_has_them_all(pool):
    async def main():
        client = rangewell.AsyncPool(pool)
        keys = {str(number) for number in range(1200)}
        await client.put_many(dict.fromkeys(keys, b""), 2 * PATIENCE, ttl=3600)
        assert {key async for key in client.keys(timeout=PATIENCE)} == keys
        assert await client.contains("1", PATIENCE)
        with pytest.raises(TypeError, match="contains"):
            assert "1" in client
        await client.clear()
        assert not await client.contains("1", PATIENCE)

    asyncio.run(main())


def test_ls_prints_a_line_or_an_object_for_each_key(pool, shared_pool, namespace):
    def run(*words, **options):
        result = shared_pool.run(*words, "--namespace", namespace, **options)
        assert result.returncode == 0, result.stderr
        return result.stdout

    assert (run("ls"), json.loads(run("ls", "--json"))) == (b"", [])
    put_all(pool, ODD_KEYS)
    run("put", "timed", "-", "--ttl", 100_000, input=b"abc")
    assert len(run("ls").splitlines()) == len(ODD_KEYS) + 1
    assert run("ls", "tw") == b'"two\\nlines"\n'
    objects = {each["key"]: each for each in json.loads(run("ls", "--json"))}
    assert objects["é"] == {"key": "é", "size": 4, "ttl": None}
    assert objects["\ufffd\x00"]["key_hex"] == "ff00"
    assert 90_000 < objects["timed"]["ttl"] < 100_001
    for ttl in "0", "-5", "5m", "1e12", "":
        result = shared_pool.run("put", "bad", "-", "--ttl", ttl, "--namespace", namespace, input=b"")
        assert result.returncode == 2
        assert b"--ttl" in result.stderr
    assert not pool.contains("bad", PATIENCE)


def test_the_clear_command_asks_first(pool, shared_pool, namespace):
    def answering(answer):
        keyboard, terminal = pty.openpty()
        with open(keyboard, "wb", buffering=0) as keys, open(terminal, "rb") as stdin:
            keys.write(answer)
            return shared_pool.run("clear", namespace, stdin=stdin)

    put_all(pool, ["k"])
    assert b"--yes" in shared_pool.run("clear", namespace, input=b"y\n").stderr
    for words in [], [""], [f"{namespace}/"], [f"{namespace} "], ["other", "--namespace", namespace]:
        assert shared_pool.run("clear", *words, "--yes").returncode == 2
    declined = answering(b"\n")
    assert declined.returncode == 2
    assert namespace.encode() in declined.stderr
    assert listed(pool) == ["k"]

    accepted = answering(b"y\n")
    assert accepted.returncode == 0
    assert b"100%" in accepted.stderr
    assert listed(pool) == []


def test_a_token_lists_what_it_may_read_and_clears_what_it_may_write(start_pool):
    cluster = start_pool(secure=True)

    def connect(right, *namespaces):
        token = make_token(cluster, right, *namespaces)
        return rangewell.connect(cluster.address, "alice", timeout=PATIENCE, token=token)

    with connect("write", "alice") as writer, connect("read", "alice") as reader:
        put_all(writer, ["k"])
        with connect("admin", "alic", "alice2") as stranger:
            for call in reader.clear, stranger.clear, stranger.keys, lambda: stranger.contains("k", PATIENCE):
                with pytest.raises(rangewell.Denied):
                    call()
        assert listed(reader) == ["k"]
        writer.clear()
        assert listed(reader) == []


def test_a_node_that_restarts_brings_back_nothing_cleared_or_expired(start_pool):
    cluster = start_pool(nodes=2, metas=1)
    with cluster.connect("cleared") as cleared, cluster.connect("timed") as timed:
        put_all(cleared, ["k"])
        put_all(timed, ["long"], ttl=3600)
        put_all(timed, ["brief"], ttl=3)
        expired_at = time.monotonic() + 3 + GRACE
        cluster.terminate("node:0")
        cleared.clear()
        cluster.kill("meta:0", "node:1")
        time.sleep(max(0.0, expired_at - time.monotonic()))
        cluster.restart("meta:0", "node:0", "node:1")
        assert eventually(lambda: listed(timed), despite=TRANSIENT) == ["long"]
        assert listed(cleared) == []
        eventually(
            lambda: [node["replicas"] for node in timed.status()["nodes"]] == [1, 1], despite=TRANSIENT
        )

"""Quotas, the sharing of memory without them, and the figures that show both."""

import asyncio
import concurrent.futures
import itertools
import json
import os
import subprocess
import time
from typing import Any

import pytest

import rangewell
from cluster.secured import make_token
from local_pool import NATIVE_ENVIRONMENT, PATIENCE, TRANSIENT, LocalPool, contents, eventually

SIZE = 256 << 10
MIB = 1 << 20


def put(pool: rangewell.Pool, prefix: str, count: int, size: int = SIZE) -> list[str]:
    keys = [f"{prefix}{i}" for i in range(count)]
    for key in keys:
        eventually(lambda key=key: [pool.put(key, contents(size, key), PATIENCE)], despite=TRANSIENT)
    return keys


def present(pool: rangewell.Pool, keys: list[str]) -> list[str]:
    found = eventually(lambda: pool.stat_many(keys, PATIENCE), despite=TRANSIENT)
    return list(itertools.compress(keys, found))


def figures(pool: rangewell.Pool, kind: str = "namespaces") -> dict[str, dict[str, Any]]:
    status = eventually(lambda: pool.status(PATIENCE), despite=TRANSIENT)
    return {each["name"]: each for each in status[kind]}


def metric(cluster: LocalPool, series: str) -> float:
    """Summed over the nodes, and fresher than `status`."""
    lines = [line for name in cluster.names("node") for line in cluster.get(name, "/metrics")[1].splitlines()]
    return sum(float(line.split()[-1]) for line in lines if line.startswith(f"rangewell_node_{series} "))


def held(cluster: LocalPool, namespace: str) -> float:
    return metric(cluster, f'namespace_memory_bytes{{namespace="{namespace}"}}')


def test_a_namespace_over_its_quota_evicts_its_own_objects(start_pool) -> None:
    cluster = start_pool()
    with cluster.connect("chat") as chat, cluster.connect("batch") as batch:
        theirs = put(chat, "k", 10)
        batch.set_quota("batch", 10 * MIB, timeout=PATIENCE)
        keys = put(batch, "k", 100)
        eventually(lambda: held(cluster, "batch") <= 10 * MIB)
        left = present(batch, keys)
        assert keys[-1] in left and keys[0] not in left and len(left) >= 10
        assert batch.read(keys[-1], timeout=PATIENCE) == contents(SIZE, keys[-1])

        batch.set_quota("batch", 2 * MIB, timeout=PATIENCE)  # No put is needed to enforce it.
        eventually(lambda: held(cluster, "batch") <= 2 * MIB)
        batch.set_quota("batch", None, timeout=PATIENCE)
        assert present(batch, later := put(batch, "later", 40)) == later
        assert present(chat, theirs) == theirs


def test_a_quota_is_not_divided_among_the_nodes(start_pool) -> None:
    cluster = start_pool(nodes=6)
    with cluster.connect("few") as pool:
        pool.set_quota("few", 8 * MIB, timeout=PATIENCE)
        keys = put(pool, "k", 2, 2 * MIB)
        eventually(lambda: figures(pool).get("few", {}).get("bytes") == 8 * MIB)
        with pytest.raises(ValueError, match="rangewell quota"):
            pool.put("too large", bytes(4 * MIB + 1), PATIENCE)
        assert present(pool, keys) == keys and held(cluster, "few") == 8 * MIB


def test_a_quota_outlives_takeovers_and_restarts(start_pool) -> None:
    cluster = start_pool()
    names = [f"n{i}" for i in range(6)]
    with cluster.connect() as pool, concurrent.futures.ThreadPoolExecutor() as threads:
        list(threads.map(lambda name: pool.set_quota(name, MIB, timeout=PATIENCE), names))

    def check(prefix: str) -> None:
        for name in names:
            with cluster.connect(name) as pool:
                assert eventually(lambda name=name: [pool.quota(name)], despite=TRANSIENT) == [MIB]
                put(pool, prefix, 4)
        eventually(lambda: all(held(cluster, name) <= MIB for name in names))

    cluster.kill("meta:0")
    check("after a takeover")
    cluster.kill(*cluster.names("meta"), *cluster.names("node"))
    cluster.restart(*cluster.names("meta"), *cluster.names("node"))
    cluster.await_ready()
    check("after a restart")


def test_the_program_sets_quotas_and_refuses_bad_ones(start_pool) -> None:
    cluster = start_pool()
    assert b"none" in cluster.run("quota", "chat", check=True).stdout
    cluster.run("quota", "chat", "1.5Gi", check=True)
    for bad in (
        ["chat", "lots"],
        ["chat", "0"],
        ["chat", "64"],
        ["chat", ""],
        ["a/b", "1G"],
        ["*", "1G"],
        [""],
        [],
    ):
        refused = cluster.run("quota", *bad)
        assert refused.returncode == 2 and refused.stderr, bad
    with cluster.connect() as pool:
        for namespace, size in (
            ("chat", -1),
            ("chat", 0),
            ("chat", "1G"),
            ("chat", 1 << 64),
            (" chat", MIB),
            (5, MIB),
        ):
            with pytest.raises(ValueError):
                pool.set_quota(namespace, size)
    assert b"1.5 GiB" in cluster.run("quota", "chat", check=True).stdout

    async def ask() -> int | None:
        async with await rangewell.connect_async(cluster.address, timeout=PATIENCE) as pool:
            return await pool.quota("chat", timeout=PATIENCE)

    assert asyncio.run(ask()) == 3 << 29
    cluster.run("quota", "chat", "none", check=True)
    assert json.loads(cluster.run("quota", "chat", "--json").stdout) == {"namespace": "chat", "quota": None}


def test_a_flood_costs_a_smaller_tenant_nothing_that_it_is_using(start_pool) -> None:
    cluster = start_pool(memory="16MiB", nodes=2)
    with cluster.connect("chat") as chat, cluster.connect("batch") as batch:
        keys = put(chat, "k", 8)
        for turnover in range(3):
            flood = put(batch, f"{turnover}-", 40, MIB)
            assert all(chat.read(key, timeout=PATIENCE) == contents(SIZE, key) for key in keys)
        assert len(present(batch, flood)) < len(flood)


def test_a_token_sees_and_sets_only_its_own_namespaces(start_pool) -> None:
    cluster = start_pool(secure=True)
    for name in "ours", "theirs":
        with cluster.connect(name) as pool:
            put(pool, "k", 1)
            pool.set_quota(name, MIB, timeout=PATIENCE)

    def pages(token: str) -> str:
        paths = [(name, "/metrics") for name in cluster.names("node") + cluster.names("meta")]
        return "".join(
            cluster.get(*page, Authorization=f"Bearer {token}")[1]
            for page in [*paths, ("meta:0", "/status.json")]
        )

    everything = make_token(cluster, "watch", "*")
    eventually(lambda: pages(everything).count('"replicas":2}') == 2)
    assert 'rangewell_node_namespace_bytes{namespace="theirs"}' in pages(everything)
    assert "theirs" not in pages("") + pages("nonsense")
    for right in "watch", "read", "write", "admin":
        token = make_token(cluster, right, "ours")
        assert '"ours"' in pages(token) and "theirs" not in pages(token)
        with rangewell.connect(cluster.address, "ours", token=token, timeout=PATIENCE) as pool:
            assert list(eventually(lambda: figures(pool))) == ["ours"]
            assert pool.quota("ours", timeout=PATIENCE) == MIB
            with pytest.raises(rangewell.Denied):
                pool.quota("theirs", timeout=PATIENCE)
            with pytest.raises(rangewell.Denied, match="admin"):
                pool.set_quota("theirs" if right == "admin" else "ours", None, timeout=PATIENCE)
            if right == "watch":
                with pytest.raises(rangewell.Denied):
                    pool.read("k0", timeout=PATIENCE)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can be another user")
def test_a_pool_without_a_secret_names_its_namespaces_only_to_its_own_user(start_pool) -> None:
    cluster = start_pool(nodes=2)
    with cluster.connect("private") as pool:
        put(pool, "k", 1)
    address = cluster.processes["node:0"]["http"].replace(":", "/")
    visit = [
        "bash",
        "-c",
        f"exec 3<>/dev/tcp/{address}; printf 'GET /metrics HTTP/1.0\\r\\n\\r\\n' >&3; cat <&3",
    ]
    for user in 0, 65534:
        page = subprocess.check_output(visit, user=user, cwd="/", env=NATIVE_ENVIRONMENT)
        assert b"rangewell_node_replicas 1" in page and (b"private" in page) == (user == 0)


def test_the_figures_count_hits_and_evictions_by_namespace_and_tier(start_pool) -> None:
    cluster = start_pool(nodes=1, replicas=1, memory="8MiB")
    cluster.terminate("node:0")
    cluster.processes["node:0"]["argv"] += [f"--disk={cluster.directory}/disk", "--disk-size=32MiB"]
    cluster.restart("node:0")
    cluster.await_ready()
    with cluster.connect('odd "\x1b[2J name') as pool:
        keys: list[str] = []
        while metric(cluster, "disk_demotions_total") < 4:
            keys += put(pool, f"{len(keys)}-", 1)
        stored = eventually(
            lambda: len(found := present(pool, keys)) == metric(cluster, "replicas") and found
        )
        for key in stored:
            assert pool.read(key, [(0, 100)], timeout=PATIENCE) == contents(SIZE, key)[:100]
        eventually(lambda: sum(tier["hits"] for tier in figures(pool, "tiers").values()) >= len(stored))

        def agree() -> bool:
            status = pool.status(PATIENCE)
            (ours,), (memory, disk), (node,) = status["namespaces"], status["tiers"], status["nodes"]
            return bool(
                (ours["bytes"], ours["evictions"]) == (len(stored) * SIZE, len(keys) - len(stored))
                and ours["hits"] == memory["hits"] + disk["hits"]
                and min(memory["hits"], disk["hits"], memory["evictions"]) >= 4
                and min(
                    memory["wait_p99_s"], disk["wait_p99_s"], memory["eviction_age_s"], disk["writes_per_day"]
                )
                > 0
                and 4 * SIZE <= disk["bytes"] == node["disk_used"] < disk["capacity"]
            )

        eventually(agree, despite=(ValueError,))
    assert metric(cluster, 'tier_hits_total{tier="disk"}') >= 4
    shown = cluster.run("status", check=True).stdout
    assert b"writes a day" in shown and b"odd " in shown and b"\x1b" not in shown


def test_a_node_that_returns_costs_a_namespace_at_its_quota_no_object(start_pool) -> None:
    cluster = start_pool(metas=1)
    with cluster.connect("a") as pool:
        pool.set_quota("a", quota := 10 << 20, timeout=PATIENCE)
        keys = []
        for i in range(48):
            keys += put(pool, f"{i}-", 1, 100_000)
            time.sleep(0.05)
        cluster.pause("node:1")
        away = cluster.processes["node:1"]["listen"]
        eventually(
            lambda: all(len(set(info.holders) - {away}) == 2 for info in pool.stat_many(keys, PATIENCE)),
            despite=TRANSIENT,
        )
        cluster.resume("node:1")
        eventually(lambda: held(cluster, "a") <= quota)
        assert present(pool, keys) == keys

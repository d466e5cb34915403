"""A running node gives memory back, or takes more."""

import contextlib
import threading
from pathlib import Path

import pytest

import rangewell
from cluster.secured import make_token
from local_pool import PATIENCE, TRANSIENT, contents, eventually

MIB = 1 << 20


def resident(process: dict) -> int:
    return int(Path(f"/proc/{process['pid']}/statm").read_text().split()[1]) * 4096


def memory_of(pool: rangewell.Pool, address: str) -> int:
    return next(node["memory"] for node in pool.status()["nodes"] if node["address"] == address)


@pytest.mark.parametrize("secure", [False, True])
def test_a_node_shrinks_under_reads_and_loses_nothing(start_pool, secure) -> None:
    cluster = start_pool(nodes=3, memory="128MiB", secure=secure)
    node = cluster.processes["node:0"]
    with cluster.connect() as pool:
        data = {str(i): contents(MIB - i, i) for i in range(130)}
        for i, (key, value) in enumerate(data.items()):
            pool.put(key, value, replicas=1 + i % 2)
        assert pool.pin(["0", "1", "2", "3"], 600) == [True] * 4
        failures, stop = [], threading.Event()

        def read() -> None:
            while not stop.is_set():
                for key, value in data.items():
                    try:
                        assert pool.read(key) == value
                    except TRANSIENT:
                        pass
                    except (AssertionError, rangewell.Error) as failure:
                        failures.append(failure)

        reader = threading.Thread(target=read)
        reader.start()
        before = resident(node)
        try:
            result = cluster.run("resize", node["listen"], "20MiB")
        finally:
            stop.set()
            reader.join()
        assert result.returncode == 0, result.stderr
        assert b"dropped       0 replicas" in result.stdout
        assert not failures
        assert resident(node) < before - 20 * MIB
        eventually(lambda: memory_of(pool, node["listen"]) == 20 * MIB)
        for i, (key, value) in enumerate(data.items()):
            assert pool.read(key) == value
            assert len(pool.explain(key).tiers) >= 1 + i % 2
        assert all(found.pinned_for > 0 for found in pool.explain_many(["0", "1", "2", "3"]))


def test_a_node_grows_and_keeps_its_objects_through_a_restart(start_pool) -> None:
    cluster = start_pool(nodes=1, replicas=1, memory="16MiB")
    address = cluster.processes["node:0"]["listen"]
    with cluster.connect() as pool:
        assert pool.resize(address, 100 * MIB)["memory"] == 100 * MIB
        for i in range(80):
            pool.put(str(i), contents(MIB, i))
        assert None not in pool.stat_many(map(str, range(80)))
        report = pool.resize(address, 16 * MIB)
        kept = [i for i in range(80) if str(i) in pool]
        assert (report["evicted"], kept) == (80 - len(kept), list(range(80 - len(kept), 80)))
        assert len(kept) >= 14
        assert pool.pin(["79"], 600) == [True]
        cluster.terminate("node:0")
        cluster.restart("node:0")
        for i in kept:
            assert eventually(lambda i=i: pool.read(str(i)), despite=TRANSIENT) == contents(MIB, i)
        assert eventually(lambda: pool.explain("79").pinned_for, despite=TRANSIENT)


def test_a_bad_resize_changes_nothing(shared_pool, pool) -> None:
    address = shared_pool.processes["node:0"]["listen"]
    for arguments in [(address, "120"), (address, "lots"), (address, "1TB"), ("127.0.0.1:1", "64MiB")]:
        assert shared_pool.run("resize", *arguments).returncode == 2
    for size in [0, -1, 1.5, None]:
        with pytest.raises(ValueError):
            pool.resize(address, size)
    assert memory_of(pool, address) == 256 * MIB


def test_a_node_of_several_tenants_shrinks_under_puts(start_pool) -> None:
    """With a secret, each slab holds one namespace."""
    cluster = start_pool(nodes=2, replicas=1, memory="64MiB", secure=True)
    address = cluster.processes["node:0"]["listen"]
    with contextlib.ExitStack() as stack:
        tenants = [stack.enter_context(cluster.connect(f"tenant{i}")) for i in range(4)]
        for i in range(160):
            tenants[i % 4].put(str(i), contents(200_000, i))
        stop = threading.Event()

        def churn() -> None:
            while not stop.is_set():
                with contextlib.suppress(*TRANSIENT):
                    tenants[0].put("churn", bytes(MIB))
                    tenants[0].remove("churn")

        writer = threading.Thread(target=churn)
        writer.start()
        try:
            report = tenants[1].resize(address, 12 * MIB, timeout=PATIENCE)
        finally:
            stop.set()
            writer.join()
        assert (report["memory"], report["evicted"]) == (12 * MIB, 0)
        assert all(tenants[i % 4].read(str(i)) == contents(200_000, i) for i in range(160))


def test_each_call_needs_its_right(start_pool) -> None:
    cluster = start_pool(nodes=2, secure=True)
    address = cluster.processes["node:0"]["listen"]

    def allowed(right: str, scope: str) -> list[bool]:
        with rangewell.connect(cluster.address, token=make_token(cluster, right, scope)) as pool:
            outcomes = [*pool.explain_many(["k"]), *pool.prefetch(["k"]), *pool.pin(["k"], 1)]
            for call in (lambda: pool.clear(prefix="other"), lambda: pool.resize(address, 64 * MIB)):
                try:
                    outcomes.append(call())
                except rangewell.Denied as denied:
                    outcomes.append(denied)
        return [not isinstance(outcome, rangewell.Denied) for outcome in outcomes]

    assert allowed("admin", "another") == [False] * 5
    assert allowed("read", "default") == [True] * 2 + [False] * 3
    assert allowed("write", "default") == allowed("admin", "default") == [True] * 4 + [False]
    assert allowed("admin", "*") == [True] * 5

"""The ledger is away, empty or the wrong one. That may stop the pool, but costs no object and revives none.

These tests do only what an operator could, and know nothing of what the ledger holds.
"""

import contextlib
import shutil
import subprocess
import time
from pathlib import Path

import pytest

import rangewell
from cluster.ledger.mishaps import StartPool, option, set_option, volume, wipe
from cluster.secured import output_of
from cluster.workload import Objects, assert_readable, await_miss, fill
from local_pool import NATIVE_ENVIRONMENT, PATIENCE, PROGRAM, TRANSIENT, LocalPool, eventually

OVER_A_LEASE = 12
OVER_A_NEW_POOLS_WAIT = 20
PAUSE = 7  # Long enough for a server to judge its ledger, and too short for a node to be given up.


def init(cluster: LocalPool, *flags: str) -> None:
    cluster.set_id(output_of("init", *cluster.ledger_flags("--tls"), *flags))


def connect(cluster: LocalPool) -> rangewell.Pool:
    return eventually(cluster.connect, despite=TRANSIENT)


def put(pool: rangewell.Pool, key: str, data: bytes) -> bool:
    return eventually(lambda: [pool.put(key, data)], despite=TRANSIENT)[0]


def read_or_miss(pool: rangewell.Pool, key: str, timeout: float = 5) -> bytes | None:
    try:
        return pool.read(key, timeout=timeout)
    except rangewell.Miss:
        return None


def answers(cluster: LocalPool, objects: Objects) -> dict[str, bytes | None]:
    """The first that a new client gets for each key, with None for a miss. Errors may come before it."""
    with connect(cluster) as pool:
        return {
            key: eventually(lambda key=key: [read_or_miss(pool, key)], despite=TRANSIENT)[0]
            for key in objects
        }


def answer_if_any(cluster: LocalPool, key: str) -> bytes | None:
    """Of a pool that is free to stay closed. That gives None, as a miss does."""
    until = time.monotonic() + OVER_A_NEW_POOLS_WAIT
    while time.monotonic() < until:
        with contextlib.suppress(*TRANSIENT), rangewell.connect(cluster.address, timeout=1) as pool:
            return read_or_miss(pool, key, timeout=1)
        time.sleep(0.1)
    return None


def assert_all_kept(cluster: LocalPool, objects: Objects) -> None:
    found = {key: data for key, data in answers(cluster, objects).items() if data is not None}
    assert found.items() <= objects.items()
    assert len(found) == len(objects)


def test_objects_survive_a_wiped_ledger(start_pool: StartPool, ledger: str) -> None:
    cluster = start_pool(ledger=ledger)
    objects, removed = fill(cluster), fill(cluster, count=4, prefix="removed")
    with cluster.connect() as pool:
        assert all(pool.remove(key, timeout=PATIENCE) for key in removed)
    stopped = cluster.names("etcd") or cluster.names("meta")
    cluster.kill(*stopped)
    wipe(cluster)
    cluster.restart(*stopped)
    cluster.await_recovery()

    with connect(cluster) as pool:
        put(pool, "later", b"data")  # Until then, answers could rest on what was known before the wipe.
    assert set(answers(cluster, removed).values()) == {None}
    assert_all_kept(cluster, objects)


def test_init_with_replace_empties_the_pool(start_pool: StartPool, ledger: str) -> None:
    cluster = start_pool(ledger=ledger)
    objects = fill(cluster, replicas=3)
    cluster.pause("node:0")
    cluster.kill(*cluster.names("meta"))
    init(cluster, "--replace")
    cluster.restart(*cluster.names("meta"))
    assert set(answers(cluster, objects).values()) == {None}

    cluster.resume("node:0")
    cluster.await_ready()
    assert set(answers(cluster, objects).values()) == {None}
    with cluster.connect() as pool:
        eventually(lambda: not any(node["replicas"] for node in pool.status()["nodes"]), despite=TRANSIENT)
        assert put(pool, "k0", b"new")
    assert_readable(cluster, {"k0": b"new"})


def test_a_volume_that_is_mounted_late_costs_no_object(start_pool: StartPool, tmp_path: Path) -> None:
    cluster = start_pool()
    objects, metas = fill(cluster), cluster.names("meta")
    cluster.kill(*metas)
    volume(cluster).rename(tmp_path / "unmounted")
    volume(cluster).mkdir()
    cluster.restart(*metas)
    assert answer_if_any(cluster, "k0") in (None, objects["k0"])

    cluster.kill(*metas)
    shutil.rmtree(volume(cluster))
    (tmp_path / "unmounted").rename(volume(cluster))
    cluster.restart(*metas)
    assert_all_kept(cluster, objects)


def test_a_node_that_has_slept_since_an_earlier_pool_does_not_end_the_later_one(
    start_pool: StartPool,
) -> None:
    cluster = start_pool(nodes=1, metas=1, replicas=1)
    fill(cluster, count=1, prefix="earlier")
    cluster.pause("node:0")
    cluster.kill("meta:0")
    wipe(cluster)
    init(cluster)
    cluster.restart("meta:0")
    later = ["node:1", "node:2"]
    for node in later:
        cluster.add_node(node)
    cluster.await_ready(nodes=len(later))
    objects = fill(cluster)

    cluster.kill("meta:0")
    time.sleep(OVER_A_LEASE - PAUSE)
    cluster.pause(*later)
    cluster.restart("meta:0")
    cluster.resume("node:0")
    time.sleep(PAUSE)
    cluster.resume(*later)
    assert_all_kept(cluster, objects)


def on_another_host(own: Path, path: Path) -> list[str]:
    """Put before a command, this has it see the folder `own` at `path`."""
    script = 'mount --bind "$1" "$2" && shift 2 && exec "$@"'
    return ["unshare", "--mount", "sh", "-c", script, "-", str(own), str(path)]


def test_a_node_of_another_pool_does_not_end_this_one(start_pool: StartPool, tmp_path: Path) -> None:
    """The two have their ledgers at the same path, and the node lists the meta servers of both."""
    if subprocess.run([*on_another_host(tmp_path, tmp_path), "true"]).returncode != 0:
        pytest.skip("it takes root to mount a folder")
    cluster, other = start_pool(metas=1), start_pool(nodes=1, metas=1, replicas=1)
    objects = fill(cluster)
    cluster.kill("meta:0")

    other.kill("meta:0", "node:0")
    wipe(other)
    there, path = on_another_host(volume(other), volume(cluster)), option(cluster, "meta:0", "--ledger")
    subprocess.run(
        [*there, PROGRAM, "init", "--just-created", "--pool-id", other.id, "--ledger", path],
        env=NATIVE_ENVIRONMENT,
        check=True,
    )
    set_option(other, "meta:0", "--ledger", path)
    other.processes["meta:0"]["argv"][:0] = there
    set_option(other, "node:0", "--pool", f"{other.address},{cluster.address}")
    other.restart("meta:0", "node:0")
    other.await_ready()

    time.sleep(OVER_A_LEASE)
    other.pause("meta:0")
    cluster.restart("meta:0")
    time.sleep(PAUSE)
    other.resume("meta:0")
    assert_all_kept(cluster, objects)


def test_an_old_backup_at_a_new_path_serves_nothing_that_was_removed(
    start_pool: StartPool, tmp_path: Path
) -> None:
    """One holder sleeps from before the backup until it is restored. Those that know better stay up."""
    cluster = start_pool(metas=1)
    old = fill(cluster, count=1, replicas=3)["k0"]
    cluster.pause("node:0")
    cluster.kill("meta:0")
    volume(cluster).rename(tmp_path / "backup")
    volume(cluster).mkdir()
    cluster.restart("meta:0")
    cluster.await_recovery("--keep-unproved")  # The sleeper does not answer, and so stays out.
    with connect(cluster) as pool:
        eventually(lambda: [pool.remove("k0", timeout=PATIENCE)], despite=TRANSIENT)
        assert put(pool, "k0", b"new")

    cluster.kill("meta:0")
    set_option(cluster, "meta:0", "--ledger", f"sqlite:{tmp_path}/backup/ledger.db")
    cluster.resume("node:0")
    cluster.restart("meta:0")
    answer = answer_if_any(cluster, "k0")
    assert answer != old, "a version that had been removed was read"
    assert answer in (None, b"new")


def test_reads_go_on_for_over_a_lease_while_etcd_is_down(start_pool: StartPool) -> None:
    cluster = start_pool(ledger="etcd")
    objects = fill(cluster, count=8)
    with cluster.connect() as pool:
        cluster.kill(*cluster.names("etcd"))
        until = time.monotonic() + OVER_A_LEASE + 3  # Owners grant leases for a moment longer.
        while time.monotonic() < until:
            assert {key: pool.read(key) for key in objects} == objects
            time.sleep(0.1)
        with rangewell.connect(cluster.address) as newcomer:
            assert {key: newcomer.read(key) for key in objects} == objects


def test_a_node_that_slept_through_a_remove_never_serves_that_object(start_pool: StartPool) -> None:
    """It wakes alone, and the only meta server that it then meets has restarted since."""
    cluster = start_pool(nodes=2, metas=1)
    objects = fill(cluster, count=2)
    with cluster.connect() as reader, cluster.connect() as writer:
        assert reader.read("k0", timeout=PATIENCE) == objects["k0"]
        cluster.pause("node:0")
        assert writer.remove("k0", timeout=PATIENCE)
        cluster.kill("meta:0", "node:1")
        cluster.resume("node:0")
        with pytest.raises((rangewell.Miss, *TRANSIENT)):
            reader.read("k0", timeout=1)

        cluster.restart("meta:0")
        await_miss(reader, "k0")
    assert answers(cluster, objects) == objects | {"k0": None}


def test_a_change_after_a_restore_outranks_what_a_sleeper_has_from_the_forgotten_time(
    start_pool: StartPool, tmp_path: Path
) -> None:
    cluster = start_pool(nodes=3, metas=1)
    cluster.terminate("meta:0")
    shutil.copytree(volume(cluster), tmp_path / "backup")
    for _ in range(3):  # Each run has an epoch that the backup does not know of.
        cluster.restart("meta:0")
        with connect(cluster) as pool:
            for key in ("put", "removed"):
                eventually(lambda key=key, pool=pool: [pool.put(key, b"old", replicas=3)], despite=TRANSIENT)
        cluster.terminate("meta:0")

    cluster.pause("node:0")
    cluster.kill("node:1", "node:2")
    shutil.rmtree(volume(cluster))
    shutil.copytree(tmp_path / "backup", volume(cluster))
    cluster.restart("meta:0", "node:1", "node:2")
    cluster.await_recovery()
    with connect(cluster) as pool:
        assert pool.put("put", b"new", timeout=PATIENCE)
        pool.remove("removed", timeout=PATIENCE)
    cluster.resume("node:0")
    eventually(lambda: b"Done" in cluster.recover("--keep-unproved").stdout)
    cluster.await_ready()
    assert answers(cluster, {"put": b"", "removed": b""}) == {"put": b"new", "removed": None}

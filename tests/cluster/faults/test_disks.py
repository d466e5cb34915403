"""Nodes with --disk keep what their memory evicts. A bad disk costs only hits."""

import contextlib
import json
import os
import random
import re
import resource
import shutil
import signal
import stat
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import rangewell
from known.harm import known_issue, promise
from local_pool import (
    ANY_ID,
    PATIENCE,
    PROGRAM,
    TRANSIENT,
    LocalPool,
    contents,
    eventually,
    free_address,
    run_program,
)

MIB = 1 << 20


@pytest.fixture
def disks() -> Iterator[Path]:
    """Beside the program, since /tmp may have no direct I/O."""
    folder = Path(tempfile.mkdtemp(prefix="disks-", dir=Path(PROGRAM).parent))
    yield folder
    shutil.rmtree(folder)


def with_disks(start_pool: Callable[..., LocalPool], disks: Path, nodes: int, size: str) -> LocalPool:
    cluster = start_pool(nodes=nodes, replicas=min(nodes, 2), memory="32MiB")
    for name in cluster.names("node"):
        cluster.terminate(name)
        folders = ",".join(str(disks / f"{name}-{drive}") for drive in "ab")
        cluster.processes[name]["argv"] += [
            "--disk",
            folders,
            "--disk-size",
            size,
            "--disk-writes-per-day=999",
        ]
        cluster.restart(name)
        cluster.await_page(name, "/readyz")
    cluster.await_ready()
    return cluster


def metric(cluster: LocalPool, name: str) -> float:
    lines = [line for node in cluster.names("node") for line in cluster.get(node, "/metrics")[1].splitlines()]
    return sum(float(line.split()[1]) for line in lines if line.startswith(f"rangewell_node_{name} "))


def fill(cluster: LocalPool, pool: rangewell.Pool, count: int) -> dict[str, bytes]:
    """Of one node. Puts never wait for a drive, so this does: all but what stays in memory must be saved."""
    objects: dict[str, bytes] = {}
    for i in range(count):
        key = f"key{i}"
        objects[key] = contents(random.Random(i).randrange(5000, MIB), key)
        pool.put(key, objects[key], timeout=PATIENCE)
        due = sum(map(len, objects.values())) - 29 * MIB
        eventually(lambda due=due: metric(cluster, "disk_object_bytes") >= due)
    return objects


def test_a_node_holds_many_times_its_memory_and_serves_ranges_of_it(start_pool, disks):
    cluster = with_disks(start_pool, disks, nodes=1, size="128MiB")
    with cluster.connect() as pool:
        objects = fill(cluster, pool, 300)
        for key, data in objects.items():
            ranges = [(7, 100), (len(data) // 2, 2000), (len(data) - 1, 1)]
            wanted = b"".join(data[start : start + length] for start, length in ranges)
            assert bytes(pool.read(key, ranges, timeout=PATIENCE)) == wanted
        assert metric(cluster, "disk_read_bytes_total") < 300 * 4 * 4096
        assert all(bytes(pool.read(key, timeout=PATIENCE)) == data for key, data in objects.items())
        assert metric(cluster, "evictions_total") == 0

        def promoted() -> bool:
            assert bytes(pool.read("key0", timeout=PATIENCE)) == objects["key0"]
            return metric(cluster, "disk_promotions_total") > 0

        eventually(promoted)
        assert pool.remove("key1", timeout=PATIENCE)
        with pytest.raises(rangewell.Miss):
            pool.read("key1", timeout=PATIENCE)


def test_objects_on_disk_outlive_their_meta_servers_and_are_copied_by_a_drain(start_pool, disks):
    cluster = with_disks(start_pool, disks, nodes=1, size="64MiB")
    with cluster.connect() as pool:
        objects = fill(cluster, pool, 150)
    cluster.kill(*cluster.names("meta"))
    cluster.restart(*cluster.names("meta"))
    argv = cluster.processes["node:0"]["argv"]
    del argv[argv.index("--disk") :]
    cluster.add_node("node:1", memory=256 * MIB)
    cluster.await_ready(nodes=2)
    assert cluster.run("drain", cluster.processes["node:0"]["listen"]).returncode == 0
    cluster.kill("node:0")
    with cluster.connect() as pool:
        for key, data in objects.items():
            assert bytes(eventually(lambda key=key: pool.read(key), despite=TRANSIENT)) == data


def log_of(cluster: LocalPool, name: str) -> str:
    return (cluster.directory / f"{name.replace(':', '-')}.log").read_text()


def await_labels(cluster: LocalPool) -> None:
    eventually(lambda: metric(cluster, "disk_unlabelled_replicas") == 0)


def start_again(cluster: LocalPool, name: str = "node:0") -> None:
    cluster.restart(name)
    cluster.await_page(name, "/readyz")


def hits(pool: rangewell.Pool, objects: dict[str, bytes]) -> set[str]:
    def read(key: str) -> list[bytes | None]:
        try:
            return [bytes(pool.read(key, timeout=PATIENCE))]
        except rangewell.Miss:
            return [None]

    answers = {key: eventually(lambda key=key: read(key), despite=TRANSIENT)[0] for key in objects}
    assert all(answer in (None, objects[key]) for key, answer in answers.items())
    return {key for key, answer in answers.items() if answer is not None}


def await_hits(pool: rangewell.Pool, objects: dict[str, bytes], at_least: float) -> None:
    """What the pool had forgotten is a miss until the node has listed it."""
    eventually(lambda: len(hits(pool, objects)) >= at_least)


def test_the_replica_log_leaves_no_object_evicted_that_a_disk_has_kept(
    start_pool: Callable[..., LocalPool], disks: Path
) -> None:
    cluster = with_disks(start_pool, disks, nodes=1, size="64MiB")
    with cluster.connect() as pool:
        fill(cluster, pool, 80)
        cluster.terminate("node:0")
        argv = cluster.processes["node:0"]["argv"]
        argv[argv.index("--memory") + 1] = "16MiB"
        argv += ["--replica-log", str(disks / "log")]
        cluster.restart("node:0")
        cluster.await_page("node:0", "/readyz")
        lines = [json.loads(line) for line in (disks / "log").read_text().splitlines()]
        last = {line["key"].removeprefix("default/"): line["event"] for line in lines}
        held = eventually(lambda: [set(pool.keys())], despite=TRANSIENT)[0]
    assert len(held) == 80 and {event for key, event in last.items() if key in held} <= {"recovered"}


def test_the_replica_log_names_what_a_disk_brings_back(
    start_pool: Callable[..., LocalPool], disks: Path
) -> None:
    cluster = with_disks(start_pool, disks, nodes=1, size="64MiB")
    with cluster.connect() as pool:
        objects = fill(cluster, pool, 150)
        await_labels(cluster)
        cluster.kill("node:0")
        cluster.processes["node:0"]["argv"] += ["--replica-log", str(disks / "log")]
        start_again(cluster)
        await_hits(pool, objects, 1)

        def recovered() -> set[str]:
            lines = map(json.loads, (disks / "log").read_text().splitlines())
            return {line["key"].removeprefix("default/") for line in lines if line["event"] == "recovered"}

        eventually(lambda: recovered() == hits(pool, objects))


def test_a_pin_outlives_a_restart_of_the_servers_and_then_of_its_holder_from_disks(start_pool, disks):
    cluster = with_disks(start_pool, disks, nodes=1, size="64MiB")
    with cluster.connect() as pool:
        objects = fill(cluster, pool, 80)
        assert pool.pin(["key0"], 3600) == [True]
    cluster.kill(*cluster.names("meta"))
    for name in cluster.names("meta"):
        cluster.restart(name)
    cluster.await_ready()
    cluster.send(signal.SIGINT, "node:0")
    eventually(lambda: not cluster.alive("node:0"))
    start_again(cluster)
    with cluster.connect() as pool:
        eventually(lambda: set(pool.explain("key0").tiers.values()) == {"memory"})
        assert 3000 < pool.explain("key0").pinned_for < 3605
        assert pool.read("key0") == objects["key0"]


def test_a_restart_keeps_memory_and_disks(start_pool, disks):
    cluster = with_disks(start_pool, disks, nodes=1, size="64MiB")
    with cluster.connect() as pool:
        objects = fill(cluster, pool, 150)
        cluster.terminate("node:0")
        start_again(cluster)
        assert hits(pool, objects) == set(objects)
        assert metric(cluster, "disk_reads_total") > 0


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGINT])
def test_disks_outlive_every_process_and_bring_back_nothing_removed(start_pool, disks, number):
    cluster = with_disks(start_pool, disks, nodes=1, size="64MiB")
    with cluster.connect() as pool:
        objects = fill(cluster, pool, 150)
        saved = metric(cluster, "disk_replicas")
        if number == signal.SIGKILL:
            await_labels(cluster)
        assert pool.remove("key0", timeout=PATIENCE) and pool.remove("key1", timeout=PATIENCE)
        assert pool.put("key1", b"only in memory", timeout=PATIENCE)
    cluster.send(number, "node:0")
    eventually(lambda: not cluster.alive("node:0"))
    cluster.kill(*cluster.names("meta"))
    cluster.restart(*cluster.names("meta"))
    start_again(cluster)
    with cluster.connect() as pool:
        await_hits(pool, objects, saved - 2)
        assert not hits(pool, objects) & {"key0", "key1"}
    assert metric(cluster, "disk_errors_total") == 0


def test_an_old_copy_and_a_clone_bring_back_nothing_removed(start_pool, disks):
    cluster = with_disks(start_pool, disks, nodes=1, size="64MiB")
    with cluster.connect() as pool:
        objects = fill(cluster, pool, 100)
        await_labels(cluster)
        for copy in ("old", "clone"):
            shutil.copytree(disks / "node:0-a", disks / copy)
        for key in objects:
            assert pool.remove(key, timeout=PATIENCE)
        cluster.kill("node:0")
        argv = cluster.processes["node:0"]["argv"]
        argv[argv.index("--disk") + 1] = str(disks / "old")
        start_again(cluster)
        argv[argv.index("--disk") + 1] = str(disks / "clone")
        cluster.add_node("node:1")
        cluster.await_ready(nodes=2)
        assert not hits(pool, objects)
        eventually(lambda: metric(cluster, "disk_replicas") == 0)
    for name in cluster.names("node"):
        assert re.search(r"found [1-9]\d* replicas", log_of(cluster, name))


def test_a_forgotten_nodes_disks_bring_back_nothing_removed(start_pool, disks):
    cluster = with_disks(start_pool, disks, nodes=1, size="64MiB")
    with cluster.connect() as pool:
        objects = fill(cluster, pool, 100)
        await_labels(cluster)
        argv = cluster.processes["node:0"]["argv"]
        cluster.processes["node:0"]["argv"] = argv[: argv.index("--disk")]
        cluster.add_node("node:1")
        cluster.await_ready(nodes=2)
        cluster.kill("node:0")
        address = cluster.processes["node:0"]["listen"]
        eventually(lambda: cluster.run("forget", address, "--yes").returncode == 0)
        for key in objects:
            eventually(lambda key=key: [pool.remove(key)], despite=TRANSIENT)
        cluster.processes["node:0"]["argv"] = argv
        start_again(cluster)
        assert not hits(pool, objects)
    assert re.search(r"found [1-9]\d* replicas", log_of(cluster, "node:0"))


def test_up_gives_each_node_a_disk_that_only_its_user_can_open(disks):
    cluster = LocalPool(disks / "pool", nodes=2, memory="16MiB", **{"disk-size": "16MiB"})
    try:
        assert metric(cluster, "disk_capacity_bytes") == 2 * 15 * MIB
        files = list(cluster.directory.glob("*/rangewell.disk"))
        assert [(file.parent.stat().st_mode | file.stat().st_mode) & 0o77 for file in files] == [0, 0]
    finally:
        cluster.stop()


def test_down_deletes_the_disks_that_up_made_and_no_other_file(disks: Path) -> None:
    cluster = LocalPool(disks / "pool", nodes=2, memory="16MiB", **{"disk-size": "16MiB"})
    others = {cluster.directory / "node-0.disk/notes", cluster.directory / "node-7.disk/rangewell.disk"}
    try:
        for file in others:
            file.parent.mkdir(exist_ok=True)
            file.touch()
    finally:
        cluster.stop()
    assert set(cluster.directory.glob("*.disk/*")) == others
    assert not (cluster.directory / "node-1.disk").exists()


def test_another_pools_disks_are_neither_served_nor_emptied(start_pool, disks):
    cluster = with_disks(start_pool, disks, nodes=1, size="64MiB")
    with cluster.connect() as pool:
        objects = fill(cluster, pool, 100)
    cluster.terminate("node:0")
    other = with_disks(start_pool, disks, nodes=1, size="64MiB")
    eventually(lambda: cluster.id in log_of(other, "node:0"))
    with other.connect() as pool:
        assert not hits(pool, objects)
        for key in objects:  # Far more than its memory holds.
            eventually(lambda key=key: [pool.put(key, bytes(MIB))], despite=TRANSIENT)
    other.kill("node:0")
    start_again(cluster)
    with cluster.connect() as pool:
        assert hits(pool, objects) == set(objects)


@known_issue()
def test_another_pools_disks_hold_up_no_drain(start_pool, disks):
    cluster = with_disks(start_pool, disks, nodes=1, size="64MiB")
    with cluster.connect() as pool:
        fill(cluster, pool, 100)
    cluster.terminate("node:0")
    other = with_disks(start_pool, disks, nodes=3, size="64MiB")
    with other.connect() as pool:  # Two reports, by which time the node has counted its drives.
        pool.put("key", b"x", replicas=3, timeout=PATIENCE)
        eventually(lambda: all(node["replicas"] == 1 for node in pool.status()["nodes"]))
        pool.remove("key", timeout=PATIENCE)
        eventually(lambda: all(node["replicas"] == 0 for node in pool.status()["nodes"]))
    drained = other.run("drain", other.processes["node:0"]["listen"], "--timeout", 10)
    promise(b"still holds" not in drained.stderr, "the empty node's drain counts those disks as replicas")
    assert drained.returncode == 0, drained.stderr


@pytest.mark.parametrize("fault", ["rotten", "truncated", "swapped"])
def test_what_a_bad_disk_held_becomes_a_miss_and_can_be_put_again(start_pool, disks, fault):
    cluster = with_disks(start_pool, disks, nodes=1, size="64MiB")
    with cluster.connect() as pool:
        objects = fill(cluster, pool, 150)
        bad, other = (disks / f"node:0-{drive}" / "rangewell.disk" for drive in "ab")
        with bad.open("r+b") as file:
            if fault == "truncated":
                file.truncate(0)
            else:
                file.write(os.urandom(64 * MIB) if fault == "rotten" else other.read_bytes())
            os.fsync(file.fileno())
        missed = []
        for key, data in objects.items():
            try:
                assert bytes(pool.read(key, timeout=PATIENCE)) == data
            except rangewell.Miss:
                missed.append(key)
        assert 0 < len(missed) < len(objects) * 2 / 3
        assert pool.put(missed[0], b"again", timeout=PATIENCE)
        assert bytes(pool.read(missed[0], timeout=PATIENCE)) == b"again"


def test_a_node_says_that_it_cannot_write_to_its_disks_and_stays_ready(
    start_pool: Callable[..., LocalPool], disks: Path
) -> None:
    cluster = with_disks(start_pool, disks, nodes=1, size="64MiB")
    assert cluster.get("node:0", "/readyz") == (200, "ok\n")
    pid = cluster.processes["node:0"]["pid"]
    with cluster.connect() as pool:
        objects = fill(cluster, pool, 100)
        _, hard = resource.prlimit(pid, resource.RLIMIT_FSIZE)
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (MIB, hard))  # Only the labels lie below that.
        keys = (f"more{i}" for i in range(1 << 30))

        def put_until(text: str) -> bool:
            pool.put(next(keys), bytes(MIB // 4), timeout=PATIENCE)
            status, page = cluster.get("node:0", "/readyz")
            return status == 200 and text in page

        eventually(lambda: put_until("drives that cannot be written: 2"))
        assert metric(cluster, "disk_unwritable_drives") == 2
        assert metric(cluster, "disk_bad_segments") > 0
        assert bytes(pool.read("key0", timeout=PATIENCE)) == objects["key0"]


def test_reads_are_right_or_miss_while_the_logs_are_overwritten(start_pool, disks):
    cluster = with_disks(start_pool, disks, nodes=2, size="16MiB")
    written = 0

    def data_of(number: int) -> bytes:
        return contents(random.Random(number).randrange(1, MIB), number)

    def read_until_done() -> None:
        with cluster.connect() as pool:
            while not writer.done():
                number = written - random.randrange(260)
                with contextlib.suppress(rangewell.Miss):
                    assert bytes(pool.read(f"key{number}", timeout=PATIENCE)) == data_of(number)

    def write() -> None:
        nonlocal written
        with cluster.connect() as pool:
            for written in range(1200):
                eventually(lambda n=written: [pool.put(f"key{n}", data_of(n))], despite=TRANSIENT)

    with ThreadPoolExecutor(4) as threads:
        writer = threads.submit(write)
        for task in [writer, *(threads.submit(read_until_done) for _ in range(3))]:
            task.result()
    assert metric(cluster, "disk_reads_total") > 0 and metric(cluster, "disk_evictions_total") > 0
    assert metric(cluster, "disk_errors_total") == 0


@pytest.mark.parametrize(
    ("flags", "complaint"),
    [
        (["--disk", "{}/a"], "--disk-size"),
        (["--disk-size", "1GB"], "--disk"),
        (["--disk", "{}/a", "--disk-size", "1MB"], "too small"),
        (["--disk", "{0}/a,{0}/a", "--disk-size", "16MiB"], "in use already"),
        (["--disk", "{}/no/such", "--disk-size", "16MiB"], "No such file"),
    ],
)
def test_a_node_says_what_is_wrong_with_its_disks(disks, flags, complaint):
    arguments = [
        "node",
        "--pool",
        f"{ANY_ID}@{free_address()}",
        "--listen",
        "127.0.0.1:0",
        "--memory",
        "16MiB",
    ]
    result = run_program(*arguments, *(flag.format(disks) for flag in flags))
    assert result.returncode != 0 and complaint in result.stderr.decode()


def test_a_disk_that_is_left_out_is_awaited_until_it_is_forgotten(
    start_pool: Callable[..., LocalPool], disks: Path
) -> None:
    cluster = with_disks(start_pool, disks, nodes=1, size="128MiB")

    def restart_with_swapped_disk() -> None:
        cluster.terminate("node:0")
        for old, new in ("node:0-a", "swapping"), ("shelf", "node:0-a"), ("swapping", "shelf"):
            (disks / old).rename(disks / new)
        cluster.restart("node:0")
        cluster.await_ready()

    def awaits_a_drive() -> bool:
        return "No node has 1 of the pool's drives" in " ".join(cluster.run("status").stdout.decode().split())

    (disks / "shelf").mkdir()
    with cluster.connect() as pool:
        saved = dict(list(fill(cluster, pool, 150).items())[:60])
        restart_with_swapped_disk()
        eventually(awaits_a_drive)
        for key in list(saved)[:20]:
            pool.remove(key, timeout=PATIENCE)
        restart_with_swapped_disk()
        for key, data in list(saved.items())[20:]:
            assert (
                eventually(lambda key=key: bytes(pool.read(key)), despite=(*TRANSIENT, rangewell.Miss))
                == data
            )
        assert not any(pool.stat_many(list(saved)[:20], PATIENCE))
    eventually(awaits_a_drive)
    assert cluster.run("forget", "absent", "--yes").returncode == 0
    assert not awaits_a_drive()


def test_a_disk_that_fails_to_open_holds_up_no_other_and_causes_no_early_miss(
    start_pool: Callable[..., LocalPool], disks: Path
) -> None:
    cluster = with_disks(start_pool, disks, nodes=1, size="128MiB")
    file = disks / "node:0-a" / "rangewell.disk"
    with cluster.connect() as pool:
        saved = dict(list(fill(cluster, pool, 150).items())[:60])
    stopped = time.monotonic()
    cluster.terminate("node:0")
    file.rename(disks / "shelf")
    os.mknod(file, stat.S_IFSOCK | 0o600)  # It gives ENXIO, as a lost device does.
    cluster.restart("node:0")
    cluster.await_page("node:0", "/readyz")

    with cluster.connect() as pool, ThreadPoolExecutor(len(saved)) as threads:

        def is_early_miss(key: str) -> bool:
            with contextlib.suppress(*TRANSIENT):
                return pool.stat_many([key], 1) == [None] and time.monotonic() < stopped + 9
            return False

        assert not any(threads.map(is_early_miss, saved))
        eventually(lambda: None in pool.stat_many(list(saved)), despite=TRANSIENT)
        (disks / "shelf").rename(file)
        for key, data in saved.items():
            assert (
                eventually(lambda key=key: bytes(pool.read(key)), despite=(*TRANSIENT, rangewell.Miss))
                == data
            )

"""A node keeps its objects when it gets SIGTERM and is started again."""

import os
import re
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import pytest

import rangewell
from cluster.raw_peer import RawPeer, greeting
from cluster.secured import logs, make_token, replace
from cluster.workload import Objects, assert_readable, await_miss, fill, reading, writing
from local_pool import (
    NATIVE_ENVIRONMENT,
    PATIENCE,
    PROGRAM,
    TRANSIENT,
    LocalPool,
    contents,
    eventually,
    run_program,
    run_python,
    thread_states,
)
from security.attacker import new_version, write_header

StartPool = Callable[..., LocalPool]
MIB = 1 << 20
NODE = "node:0"
ONE_NODE = {"nodes": 1, "replicas": 1, "metas": 1}


def start(cluster: LocalPool, name: str = NODE) -> None:
    cluster.restart(name)
    cluster.await_page(name, "/readyz")


def metric(cluster: LocalPool, name: str, server: str = NODE) -> float:
    line = f"^rangewell_{server.split(':')[0]}_{re.escape(name)} (.+)"
    return sum(map(float, re.findall(line, cluster.get(server, "/metrics")[1], re.M)))


def set_flag(cluster: LocalPool, flag: str, value: object) -> None:
    argv = cluster.processes[NODE]["argv"]
    argv[argv.index(flag) + 1] = str(value)


def deposit_name(cluster: LocalPool) -> str:
    return f"rangewell/kept/{cluster.processes[NODE]['listen']}"


def is_deposited(cluster: LocalPool) -> bool:
    return f"@{deposit_name(cluster)}\n" in Path("/proc/net/unix").read_text(errors="replace")


def overfill(cluster: LocalPool, count: int, size: int) -> Objects:
    """Gives those that have not been evicted, oldest first."""
    written = {f"k{i}": contents(size, i) for i in range(count)}
    with cluster.connect() as pool:
        for key, data in written.items():
            eventually(lambda key=key, data=data: [pool.put(key, data)], despite=TRANSIENT)
        time.sleep(2)  # For the nodes to finish shedding, and to report it.
        infos = eventually(lambda: pool.stat_many(list(written)), despite=TRANSIENT)
    held = {key: written[key] for key, info in zip(written, infos, strict=True) if info}
    assert 0 < len(held) < count
    return held


@pytest.mark.parametrize(
    "options", [{}, {"secure": True}, {"secure": True, "share_memory": False, "tls": True}], ids=str
)
def test_a_rolling_restart_of_a_full_pool_loses_nothing(start_pool: StartPool, options: dict) -> None:
    cluster = start_pool(nodes=6, memory="16MiB", **options)
    objects = overfill(cluster, 400, 400_000)
    with reading(cluster, objects):
        for name in cluster.names("meta") + cluster.names("node"):
            cluster.terminate(name)
            start(cluster, name)
    assert_readable(cluster, objects)
    assert all(metric(cluster, "abandoned_replicas", name) == 0 for name in cluster.names("node"))
    assert sum(metric(cluster, "kept_replicas", name) for name in cluster.names("node")) >= len(objects)


def test_puts_go_on_and_nothing_is_repaired(start_pool: StartPool) -> None:
    cluster = start_pool(memory="256MiB")
    objects = fill(cluster)
    cluster.terminate(NODE)
    time.sleep(11)  # Repairs after a crash have begun by now.
    assert metric(cluster, 'nodes{state="restarting"}', "meta:0") == 1
    assert re.search(rb"\d+ +restarting ", cluster.run("status").stdout)
    start(cluster)
    assert sum(metric(cluster, "repairs_total", name) for name in cluster.names("node")) == 0
    kept = int(metric(cluster, "kept_replicas"))
    assert f" {kept}/{kept}\n".encode() in cluster.run("status").stdout

    with writing(cluster) as written:
        for name in 2 * cluster.names("node"):
            cluster.terminate(name)
            start(cluster, name)
    assert_readable(cluster, objects | written)


def test_what_was_removed_or_replaced_meanwhile_does_not_come_back(start_pool: StartPool) -> None:
    cluster = start_pool(nodes=2, replicas=1)
    objects = fill(cluster)
    with cluster.connect() as stale, cluster.connect() as pool:
        assert all(stale.read(key, timeout=PATIENCE) == data for key, data in objects.items())
        cluster.terminate(NODE)
        removed, replaced = list(objects)[:8], list(objects)[8:16]
        for key in removed + replaced:
            eventually(lambda key=key: [pool.remove(key)], despite=TRANSIENT)
            del objects[key]
        for key in replaced:
            assert eventually(lambda key=key: [pool.put(key, b"new")], despite=TRANSIENT) == [True]
            objects[key] = b"new"
        cluster.kill(*cluster.names("meta"))
        cluster.restart(NODE)
        cluster.await_page(NODE, "/healthz")
        cluster.terminate(NODE)  # Before it has heard of any of that.
        cluster.restart(NODE, *cluster.names("meta"))
        cluster.await_ready()
        for key in removed:
            await_miss(stale, key)
        assert all(stale.read(key, timeout=PATIENCE) == data for key, data in objects.items())


def test_a_view_outlasts_the_restart_and_all_that_is_put_after_it(
    start_pool: StartPool, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.delenv("RANGEWELL_SHARED_MEMORY", raising=False)
    cluster = start_pool(**ONE_NODE, memory="16MiB")
    data = contents(MIB, "viewed")
    with cluster.connect() as pool:
        pool.put("viewed", data, PATIENCE)
        with pool.view("viewed", [(0, MIB)], timeout=PATIENCE) as view:
            cluster.terminate(NODE)
            start(cluster)
            with eventually(lambda: [pool.view("viewed", [(0, MIB)])], despite=TRANSIENT)[0] as again:
                assert b"".join(again.buffers()) == data
            assert pool.remove("viewed", PATIENCE)
            overfill(cluster, 40, MIB)
            assert b"".join(view.buffers()) == data


def test_a_token_that_was_revoked_meanwhile_reads_nothing(start_pool: StartPool) -> None:
    cluster = start_pool(**ONE_NODE, secure=True)
    objects = fill(cluster, count=2)
    token = make_token(cluster, "read", "default", name="leaver")
    with rangewell.connect(cluster.address, token=token, timeout=PATIENCE) as leaver:
        assert leaver.read("k0", timeout=PATIENCE) == objects["k0"]
        cluster.terminate(NODE)
        secret = cluster.directory / "secret"
        replace(secret, secret.read_text(), "revoke leaver")
        start(cluster)
        with pytest.raises(rangewell.Error):
            leaver.read("k0", timeout=2)
    assert_readable(cluster, objects)


@pytest.mark.parametrize("memory", [8 * MIB, 600 * MIB])
def test_with_other_memory_it_keeps_the_newest_that_fit(start_pool: StartPool, memory: int) -> None:
    cluster = start_pool(**ONE_NODE, memory="16MiB")
    objects = overfill(cluster, 60, 400_000)
    cluster.terminate(NODE)
    set_flag(cluster, "--memory", memory)
    start(cluster)
    fitting = min(len(objects), 20 if memory == 8 * MIB else 60)
    assert metric(cluster, "kept_replicas") == fitting
    assert metric(cluster, "abandoned_replicas") == len(objects) - fitting
    assert metric(cluster, "evictions_total") == len(objects) - fitting
    assert ("do not fit" in logs(cluster)[NODE]) == (fitting < len(objects))
    assert_readable(cluster, dict(list(objects.items())[-fitting:]))


def test_with_less_memory_the_rest_go_to_its_disk(start_pool: StartPool) -> None:
    cluster = start_pool(**ONE_NODE, memory="32MiB")
    objects = fill(cluster, 60)
    cluster.terminate(NODE)
    set_flag(cluster, "--memory", 8 * MIB)
    with tempfile.TemporaryDirectory(dir=Path(PROGRAM).parent) as disk:  # /tmp may have no direct I/O.
        cluster.processes[NODE]["argv"] += ["--disk", disk, "--disk-size", "64MiB"]
        start(cluster)
        assert metric(cluster, "kept_replicas") == len(objects)
        assert_readable(cluster, objects)
        eventually(lambda: metric(cluster, "disk_unlabelled_replicas") == 0)
        cluster.kill(NODE)
        start(cluster)
        assert_readable(cluster, dict(list(objects.items())[:30]))


def test_nor_does_a_stop_in_mid_start_lose_those(start_pool: StartPool) -> None:
    """The stop races with the end of the disk's recovery, so this takes several turns."""
    cluster = start_pool(**ONE_NODE, memory="32MiB")
    objects, log = fill(cluster, 60), cluster.directory / "node-0.log"
    cluster.terminate(NODE)
    with tempfile.TemporaryDirectory(dir=Path(PROGRAM).parent) as disk:
        cluster.processes[NODE]["argv"] += ["--disk", disk, "--disk-size", "256MiB"]
        cluster.processes[NODE]["argv"][:0] = [
            "chrt",
            "--batch",
            "0",
        ]  # A thread that is woken then waits its turn.
        for turn, memory in enumerate([16, 12, 8, 6], start=1):
            set_flag(cluster, "--memory", memory * MIB)
            cluster.restart(NODE)
            deadline = time.monotonic() + PATIENCE
            while log.read_text().count("copies what it kept") < turn:  # `eventually` would look too seldom.
                assert time.monotonic() < deadline
            cluster.terminate(NODE)
        start(cluster)
        assert_readable(cluster, objects)


def test_a_write_that_comes_before_the_memory_is_back_takes_none_of_it(start_pool: StartPool) -> None:
    cluster = start_pool(**ONE_NODE)
    objects = fill(cluster)
    cluster.terminate(NODE)
    os.kill(cluster.custodian["pid"], signal.SIGSTOP)
    cluster.restart(NODE)
    cluster.await_page(NODE, "/healthz")
    with RawPeer(cluster.processes[NODE]["listen"]) as writer:
        writer.send(greeting() + write_header("early", new_version(), 100) + b"x")
        eventually(lambda: metric(cluster, "used_bytes") + metric(cluster, 'refusals_total{answer="busy"}'))
        os.kill(cluster.custodian["pid"], signal.SIGCONT)
        eventually(lambda: "kept 24 of 24" in logs(cluster)[NODE] or not cluster.alive(NODE))
        assert cluster.alive(NODE)
    cluster.await_page(NODE, "/readyz")
    assert_readable(cluster, objects)


def test_a_start_that_fails_leaves_the_memory_for_the_next(start_pool: StartPool) -> None:
    cluster = start_pool(**ONE_NODE)
    objects = fill(cluster)
    cluster.terminate(NODE)
    argv = cluster.processes[NODE]["argv"]
    assert run_program(*argv[1:], "--secret-file=/nonexistent").returncode != 0
    start(cluster)
    assert run_program(*argv[1:]).returncode == 3  # Nor does a twin disturb it.
    assert_readable(cluster, objects)


def test_kept_memory_does_not_give_a_live_pools_id_to_a_new_pool(
    start_pool: StartPool, tmp_path: Path
) -> None:
    cluster, other = start_pool(**ONE_NODE), start_pool(nodes=2, replicas=1, metas=1)
    objects = fill(cluster)
    with cluster.connect() as pool:
        own_id = pool.status()["pool_id"]
    other.kill("meta:0", *other.names("node"))
    argv = other.processes["meta:0"]["argv"]
    ledger = argv[argv.index("--ledger") + 1] = f"sqlite:{tmp_path / 'empty.db'}"
    other.set_id(run_program("init", "--ledger", ledger, check=True).stdout.decode().strip())
    cluster.terminate(NODE)
    set_flag(cluster, "--pool", other.address)
    cluster.restart(NODE)
    other.restart("meta:0", *other.names("node"))

    def put_in_the_new_pool() -> object:
        with other.connect() as pool:
            pool.put("theirs", b"theirs")
            return pool.status()["pool_id"]

    assert eventually(put_in_the_new_pool, despite=TRANSIENT) != own_id
    cluster.terminate(NODE)
    set_flag(cluster, "--pool", cluster.address)
    start(cluster)
    assert_readable(cluster, objects)


@pytest.mark.parametrize("how", ["SIGINT", "SIGKILL", "drained", "no custodian"])
def test_a_node_that_stops_for_good_leaves_nothing(start_pool: StartPool, how: str) -> None:
    cluster = start_pool()
    fill(cluster)
    if how == "drained":
        assert cluster.run("drain", cluster.processes[NODE]["listen"]).returncode == 0
    if how == "no custodian":
        os.kill(cluster.custodian["pid"], signal.SIGTERM)
        eventually(lambda: not thread_states(cluster.custodian["pid"]))
    cluster.send(getattr(signal, how, signal.SIGTERM), NODE)
    eventually(lambda: not cluster.alive(NODE))
    assert not is_deposited(cluster)
    assert metric(cluster, 'nodes{state="restarting"}', "meta:0") == 0
    start(cluster)
    assert metric(cluster, "kept_replicas") == 0


def test_down_frees_what_was_kept(start_pool: StartPool) -> None:
    cluster = start_pool()
    fill(cluster)
    cluster.terminate(NODE)
    assert is_deposited(cluster)
    assert run_program("down", "--dir", cluster.directory).returncode == 0
    assert not is_deposited(cluster) and not thread_states(cluster.custodian["pid"])


@pytest.mark.parametrize("keep_for", ["0.2", "600"], ids=["nobody comes", "one comes at another address"])
def test_a_custodian_frees_what_will_not_be_claimed(start_pool: StartPool, keep_for: str) -> None:
    cluster = start_pool(**ONE_NODE)
    program, _, name, _ = cluster.custodian["argv"]
    command = [program, "custodian", name + "-own", "--keep-for", keep_for]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, env=NATIVE_ENVIRONMENT
    ) as custodian:
        try:
            assert b"is ready" in custodian.stdout.readline()
            cluster.kill(NODE)
            set_flag(cluster, "--custodian", name + "-own")
            start(cluster)
            fill(cluster, count=2)
            cluster.terminate(NODE)
            assert b"keeping the memory" in custodian.stdout.readline()
            if keep_for == "600":
                cluster.add_node("node:1")
            assert b"freeing the memory" in custodian.stdout.readline()
            eventually(lambda: not is_deposited(cluster))
        finally:
            custodian.kill()


def test_a_node_serves_nothing_until_its_paused_custodian_gives_the_memory_back(
    start_pool: StartPool,
) -> None:
    cluster = start_pool(**ONE_NODE)
    objects = fill(cluster)
    cluster.terminate(NODE)
    os.kill(cluster.custodian["pid"], signal.SIGSTOP)
    cluster.restart(NODE)
    eventually(lambda: "waiting for the custodian" in logs(cluster)[NODE])
    with cluster.connect() as pool:
        assert not any(node["up"] for node in pool.status(PATIENCE)["nodes"])
    cluster.terminate(NODE)  # As an operator does with a service that seems stuck.
    cluster.restart(NODE)
    os.kill(cluster.custodian["pid"], signal.SIGCONT)
    cluster.await_page(NODE, "/readyz")
    assert_readable(cluster, objects)


def test_no_deposit_outlives_another_run(start_pool: StartPool) -> None:
    cluster = start_pool(**ONE_NODE)
    fill(cluster, count=2)
    cluster.terminate(NODE)
    argv = cluster.processes[NODE]["argv"]
    at = argv.index("--custodian")
    cluster.processes[NODE]["argv"] = argv[:at] + argv[at + 2 :]
    start(cluster)
    with cluster.connect() as pool:
        eventually(lambda: [pool.remove("k0")], despite=TRANSIENT)
        cluster.kill(NODE)
        cluster.processes[NODE]["argv"] = argv
        start(cluster)
        assert metric(cluster, "kept_replicas") == 0
        await_miss(pool, "k0")


CLAIM_AS_ANOTHER = """
import os, socket, sys
os.setuid(65534)
with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as claimant:
    claimant.connect("\\0" + sys.argv[1])
    print(socket.recv_fds(claimant, 10, 10)[:2])
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can become another user")
def test_another_user_can_neither_take_the_memory_nor_spoil_it(start_pool: StartPool) -> None:
    cluster = start_pool(**ONE_NODE)
    objects = fill(cluster)
    cluster.terminate(NODE)
    assert run_python(CLAIM_AS_ANOTHER, deposit_name(cluster)) == "(b'', [])\n"
    start(cluster)
    assert_readable(cluster, objects)


def test_what_a_custodian_holds_can_be_taken_only_once(start_pool: StartPool) -> None:
    cluster = start_pool(**ONE_NODE)
    fill(cluster)
    cluster.terminate(NODE)
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as claimant:
        claimant.connect("\0" + deposit_name(cluster))
        text, [descriptor] = socket.recv_fds(claimant, 10, 10)[:2]
    assert text == b"P"
    with socket.socket(fileno=descriptor) as parcel, parcel.dup() as copy:
        assert parcel.recv(10) == b"C" and copy.recv(10) == b""
    start(cluster)
    assert metric(cluster, "kept_replicas") == 0

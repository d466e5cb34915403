"""The rangewell program: its output, exit codes and cluster.json."""

import contextlib
import json
import os
import signal
import socket
import sqlite3
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

import rangewell
from local_pool import (
    NATIVE_ENVIRONMENT,
    PATIENCE,
    PROGRAM,
    LocalPool,
    contents,
    eventually,
    run_program,
    thread_states,
)

DONE, MISS, BAD_INPUT, FAILURE = range(4)


@pytest.fixture
def run(shared_pool, namespace):
    return lambda *arguments, **options: shared_pool.run(*arguments, "--namespace", namespace, **options)


def test_put_read_stat_rm(run, tmp_path):
    data = contents(20_000_000, "file")
    (tmp_path / "in").write_bytes(data)
    put = run("put", "k", tmp_path / "in", "--replicas=3", "--progress")
    assert put.returncode == DONE
    assert b"100%" in put.stderr
    assert b"exists" in run("put", "k", "-", input=b"other").stdout

    assert run("read", "k").stdout == data
    assert run("read", "k", "1.5KiB:2", "0:1:1MB:3").stdout == data[1536:1538] + data[:3_000_000:1_000_000]
    assert b"100%" in run("read", "k", "9:5", "-o", tmp_path / "out", "--progress").stderr
    assert (tmp_path / "out").read_bytes() == data[9:14]

    stat = json.loads(run("stat", "k", "--json").stdout)
    assert (stat["size"], len(stat["holders"])) == (len(data), 3)
    assert stat["version"].encode() in run("stat", "k").stdout

    assert run("rm", "k").returncode == DONE
    for command in ["read", "stat", "rm"]:
        assert run(command, "k").returncode == MISS


@pytest.mark.parametrize("data", [b"", b"piped"])
def test_put_from_standard_input(run, data):
    assert run("put", "k", "-", input=data).returncode == DONE
    read = run("read", "k")
    assert (read.returncode, read.stdout) == (DONE, data)


@pytest.mark.parametrize(
    "text",
    ["5", "1:2:3", "a:b", "1:", "1.5:2", "0:1XB", "1000003:1", f"{2**64}:1", f"0:{2**60}", f"0:4:0:{2**62}"],
)
def test_a_bad_range_leaves_the_output_alone(run, stored, tmp_path, text):
    (tmp_path / "out").write_text("precious")
    read = run("read", "k", text, "-o", tmp_path / "out")
    assert read.returncode == BAD_INPUT
    assert b"range" in read.stderr
    assert (tmp_path / "out").read_text() == "precious"


@pytest.mark.parametrize(
    ("command", "complaint"),
    [
        ("", "Usage"),
        ("frobnicate", "frobnicate"),
        ("put k /no/such/file", "/no/such/file"),
        ("put k /dev/null --replicas 4", "replicas"),
        ("up --memory lots", "lots"),
        ("up --nodes 0", "--nodes"),
        ("up --nodes 2 --replicas 3", "replicas"),
        ("up --ledger paper", "paper"),
        ("node --memory 16MiB --listen 0.0.0.0:0", "--insecure"),
        ("node --memory 16MiB --listen 0.0.0.0:0 --insecure", "--advertise"),
        ("meta --ledger sqlite:unused --listen 0.0.0.0:0", "--insecure"),
        ("meta --ledger sqlite:unused --http 0.0.0.0:0", "--insecure"),
        ("meta --pool-id 0123456789abcdef --ledger paper --listen 127.0.0.1:0", "paper"),
    ],
)
def test_bad_command_lines(shared_pool, command, complaint):
    result = shared_pool.run(*command.split())
    assert result.returncode == BAD_INPUT
    assert complaint in result.stderr.decode()


def test_no_pool(tmp_path):
    with socket.socket() as refusing:
        refusing.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{refusing.getsockname()[1]}"
        named = run_program("read", "k", "--pool", address, "--timeout=0.3")
    assert named.returncode == FAILURE
    assert address.encode() in named.stderr
    default = run_program("status", env={"TMPDIR": str(tmp_path), "RANGEWELL_POOL": ""})
    assert default.returncode == FAILURE
    assert b"rangewell up" in default.stderr


def test_status_shows_every_server(shared_pool):
    status = json.loads(shared_pool.run("status", "--json").stdout)
    table = shared_pool.run("status").stdout.decode()
    addresses = {process["listen"] for process in shared_pool.processes.values()}
    assert {server["address"] for server in status["nodes"] + status["metas"]} == addresses
    assert all(address in table for address in addresses)
    assert {node["memory"] for node in status["nodes"]} == {256 << 20}
    eventually(
        lambda: all(
            meta["shards"] for meta in json.loads(shared_pool.run("status", "--json").stdout)["metas"]
        )
    )


def test_any_one_meta_server_is_enough(shared_pool, namespace, pool):
    keys = [str(i) for i in range(20)]
    for key in keys:
        pool.put(key, b"x")
    for address in shared_pool.address.split(","):
        with rangewell.connect(f"{shared_pool.id}@127.0.0.1:1,{address}", namespace) as client:
            assert all(client.stat_many(keys))


def test_down_stops_restarted_and_paused_processes(start_pool, ledger):
    cluster = start_pool(ledger=ledger, nodes=2, metas=1)
    etcd = ["etcd:0", "etcd:1", "etcd:2"] if ledger == "etcd" else []
    assert list(cluster.processes) == ["node:0", "node:1", "meta:0", *etcd]
    assert all({"pid", "argv", "listen", "http"} <= process.keys() for process in cluster.processes.values())
    assert run_program("up", "--detach", "--dir", cluster.directory).returncode == BAD_INPUT

    cluster.kill("node:0", *etcd[:1])
    cluster.restart("node:0", *etcd[:1])
    cluster.pause("node:1")
    assert run_program("down", "--dir", cluster.directory).returncode == DONE
    assert not any(map(cluster.alive, cluster.processes))


def test_ctrl_c_stops_the_pool(tmp_path):
    with subprocess.Popen(
        [PROGRAM, "up", "--dir", tmp_path], stdout=subprocess.PIPE, env=NATIVE_ENVIRONMENT
    ) as up:
        assert up.stdout.readline().startswith(b"Serving")
        processes = json.loads((tmp_path / "cluster.json").read_text())["processes"]
        up.send_signal(signal.SIGINT)
        assert up.wait(PATIENCE) == DONE
    assert not any(thread_states(process["pid"]) for process in processes)


def test_pools_that_want_the_same_ports_start_at_once(tmp_path):
    homes = [tmp_path / str(i) for i in range(4)]

    def use_the_default_pool(home) -> str:
        home.mkdir()
        env = {"TMPDIR": str(home), "RANGEWELL_POOL": ""}
        assert run_program("up", "--detach", "--memory=16MiB", env=env).returncode == DONE
        assert b"stored" in run_program("put", "k", "-", input=home.name.encode(), env=env).stdout
        return run_program("read", "k", env=env).stdout.decode()

    try:
        with ThreadPoolExecutor(len(homes)) as threads:
            assert list(threads.map(use_the_default_pool, homes)) == [home.name for home in homes]
    finally:
        for home in homes:
            run_program("down", env={"TMPDIR": str(home)})


def test_down_of_a_dead_pool_spares_the_one_that_has_taken_its_ports(tmp_path, ledger):
    dead, live = ({"TMPDIR": str(tmp_path / name), "RANGEWELL_POOL": ""} for name in ("dead", "live"))

    def start(env: dict[str, str]) -> list[int]:
        os.mkdir(env["TMPDIR"])
        assert (
            run_program("up", "--detach", "--memory=16MiB", f"--ledger={ledger}", env=env).returncode == DONE
        )
        with open(f"{env['TMPDIR']}/rangewell-{os.getuid()}/cluster.json") as file:
            return [process["pid"] for process in json.load(file)["processes"]]

    try:
        for pid in start(dead):
            os.kill(pid, signal.SIGKILL)
            eventually(lambda pid=pid: not thread_states(pid))
        pids = start(live)
        assert run_program("down", env=dead).returncode == DONE
        assert all(map(thread_states, pids))
    finally:
        for env in dead, live:
            run_program("down", env=env)


def test_up_explains_a_server_that_cannot_start(tmp_path):
    up = run_program("up", "--detach", "--dir", tmp_path, "--memory=1000000000GB", "--overcommit")
    assert up.returncode == FAILURE
    assert b"ended while starting" in up.stderr
    assert not (tmp_path / "cluster.json").exists()


def test_init_founds_a_pool_only_once(tmp_path):
    ledger = f"--ledger=sqlite:{tmp_path}/ledger.db"
    assert run_program("init", ledger).returncode == DONE
    assert run_program("init", ledger).returncode == BAD_INPUT


@pytest.mark.parametrize(
    ("command", "full", "code"),
    [
        ("secret", "stdout", FAILURE),
        ("token chat", "stdout", FAILURE),
        ("stat on-a-full-disk", "stdout", FAILURE),
        ("status --json", "stdout", FAILURE),
        ("read absent", "stderr", MISS),
        ("read on-a-full-disk --progress", "stderr", DONE),
    ],
)
def test_a_full_disk_shows_in_the_exit_code(shared_pool, command, full, code):
    assert shared_pool.run("put", "on-a-full-disk", "-", input=b"x").returncode == DONE
    environment = NATIVE_ENVIRONMENT | {"RANGEWELL_POOL": shared_pool.address, "RANGEWELL_SECRET": "s" * 40}
    with open("/dev/full", "wb") as disk:
        streams = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL, full: disk}
        ended = subprocess.run([PROGRAM, *command.split()], env=environment, timeout=PATIENCE, **streams)
    assert ended.returncode == code


def test_numbers_that_make_no_sense_are_bad_input(run, tmp_path):
    assert run("stat", "k", "--timeout=nan").returncode == BAD_INPUT
    assert run_program("up", "--detach", "--memory=0", "--dir", tmp_path).returncode == BAD_INPUT


def test_no_secret_or_authority_is_overwritten_unasked(tmp_path):
    assert run_program("secret", "-o", tmp_path / "secret").returncode == DONE
    assert run_program("certs", tmp_path).returncode == DONE
    before = {file: file.read_bytes() for file in tmp_path.iterdir()}
    assert run_program("certs", tmp_path).returncode == BAD_INPUT
    LocalPool(tmp_path, secure=True, tls=True).stop()
    assert {file: file.read_bytes() for file in before} == before


def test_a_server_whose_trouble_may_pass_does_not_blame_its_settings(tmp_path):
    ledger = f"--ledger=sqlite:{tmp_path}/ledger.db"
    assert run_program("meta", "--listen=not-yet.invalid:7400", ledger).returncode == FAILURE
    assert run_program("init", ledger).returncode == DONE
    with contextlib.closing(sqlite3.connect(tmp_path / "ledger.db", isolation_level=None)) as writer:
        writer.execute("BEGIN IMMEDIATE")
        assert run_program("init", "--replace", "--timeout=1", ledger).returncode == FAILURE

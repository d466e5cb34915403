"""Where a server's settings come from, and what it says about wrong ones and about other versions."""

import contextlib
import subprocess

import pytest

import rangewell
from cluster.raw_peer import PROTOCOL, RawPeer, greeting
from cluster.secured import logs, output_of, serving
from local_pool import ANY_ID, NATIVE_ENVIRONMENT, PROGRAM, eventually, run_program


@contextlib.contextmanager
def running(log, *arguments, **environment):
    with log.open("wb") as file:
        process = subprocess.Popen([PROGRAM, *arguments], stderr=file, env=NATIVE_ENVIRONMENT | environment)
    try:
        yield
    finally:
        process.kill()
        process.wait()


def test_flags_then_the_environment_then_the_file(tmp_path):
    config, log = tmp_path / "node.conf", tmp_path / "log"
    config.write_text(
        "# A comment\nlisten = 127.0.0.1:0\nadvertise = from-file:1  # Another\nmemory = 16MiB\n"
        f"threads = 1\npool = 127.0.0.1:1,127.0.0.1:2\npool-id = {ANY_ID}\n"
    )
    environment = {"RANGEWELL_MEMORY": "32MiB", "RANGEWELL_THREADS": "2", "RANGEWELL_MEMROY": "1"}
    with running(log, "node", "--config", config, "--threads=3", **environment):
        eventually(lambda: "meta server 127.0.0.1:2" in log.read_text())
    assert "from-file:1 with 32" in log.read_text()
    assert "and 3 threads" in log.read_text()
    assert "RANGEWELL_MEMROY" in log.read_text()


@pytest.mark.parametrize("command", ["node", "meta", "init"])
def test_the_config_flag_outranks_its_variable(tmp_path, command):
    for name in "flag", "variable":
        (tmp_path / name).write_text(f"from-{name} = 1\n")
    result = run_program(
        command, "--config", tmp_path / "flag", env={"RANGEWELL_CONFIG": f"{tmp_path}/variable"}
    )
    assert b"no setting 'from-flag'" in result.stderr


def test_the_pool_flag_outranks_its_variable(shared_pool, start_pool, namespace):
    other = start_pool()
    with other.connect(namespace=namespace) as pool:
        pool.put("k", b"other")

    def run(*arguments, **options) -> bytes:
        result = other.run(*arguments, "--pool", shared_pool.address, "--namespace", namespace, **options)
        assert result.returncode == 0
        return result.stdout

    assert b"stored" in run("put", "k", "-", input=b"named")
    assert run("read", "k") == b"named"
    run("rm", "k")
    assert other.run("read", "k", "--namespace", namespace).stdout == b"other"


@pytest.mark.parametrize(
    ("line", "environment", "complaint"),
    [
        ("memroy = 1GiB", {}, "line 2: there is no setting 'memroy'"),
        ("memory = lots", {}, "line 2: --memory"),
        ("sockets-only =", {}, "line 2: sockets-only has no value"),
        ("memory", {}, "line 2: write NAME = VALUE"),
        ("pool = elsewhere:1", {}, "set twice"),
        ("", {}, "--memory is required"),
        ("memory = 16MiB", {"RANGEWELL_THREADS": "0"}, "RANGEWELL_THREADS"),
        ("memory = 16MiB", {"RANGEWELL_LISTEN": "0.0.0.0:0", "RANGEWELL_INSECURE": "false"}, "--insecure"),
        ("memory = 16MiB", {"RANGEWELL_SECRET": "hunter2"}, "at least 32"),
        ("memory = 16MiB", {"RANGEWELL_SECRET_FILE": "hunter2"}, "secret file"),
        ("secret = hunter2", {}, "no setting 'secret'"),
        ("memory = 16MiB", {"RANGEWELL_TLS_CA": "/dev/null"}, "--tls-cert"),
        ("memory = 16MiB", {f"RANGEWELL_TLS_{part}": "/absent" for part in ["CA", "CERT", "KEY"]}, "/absent"),
    ],
)
def test_a_wrong_setting_is_named(tmp_path, line, environment, complaint):
    (tmp_path / "node.conf").write_text(f"pool = 127.0.0.1:1\n{line}\n")
    result = run_program("node", env={"RANGEWELL_CONFIG": str(tmp_path / "node.conf")} | environment)
    assert result.returncode == 2
    assert complaint in result.stderr.decode()
    assert b"hunter2" not in result.stderr


def test_a_secret_lets_a_server_listen_beyond_loopback(tmp_path):
    log = tmp_path / "log"
    arguments = ["meta", "--listen=0.0.0.0:0", "--advertise=here:1", f"--ledger=sqlite:{tmp_path}/ledger"]
    assert b"--secret-file" in run_program(*arguments).stderr
    with running(log, *arguments, RANGEWELL_SECRET=output_of("secret"), RANGEWELL_POOL_ID=ANY_ID):
        eventually(lambda: "meta server on here:1" in log.read_text())


def test_a_server_tells_another_version_its_own(start_pool):
    cluster = start_pool()
    for name in ["node:0", "meta:0"]:
        with RawPeer(cluster.processes[name]["listen"]) as peer:
            peer.send(greeting(protocol=77))
            assert peer.receive() == greeting()
        assert f"speaks protocol version 77 and this process {PROTOCOL}" in logs(cluster)[name]


@pytest.mark.parametrize("with_token", [False, True])
def test_a_dialer_names_both_versions(tmp_path, with_token):
    def speak_the_future(connection):
        peer = RawPeer(connection)
        peer.send(greeting(protocol=77))
        peer.receive()

    secret = {"RANGEWELL_SECRET": output_of("secret")} if with_token else {}
    token = output_of("token", "a", env=secret) if with_token else None
    complaint, log = f"speaks protocol version 77 and this process {PROTOCOL}: upgrade", tmp_path / "log"
    with serving(speak_the_future) as address:
        with pytest.raises(rangewell.Unavailable, match=complaint):
            rangewell.connect(address, token=token, timeout=2)
        with running(
            log, "node", "--listen=127.0.0.1:0", "--memory=16MiB", f"--pool={ANY_ID}@{address}", **secret
        ):
            eventually(lambda: complaint in log.read_text())

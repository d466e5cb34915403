"""The files in deploy/ pass their linters, and their commands, moved to loopback, make a working pool."""

import re
import shlex
import subprocess
import sys
from pathlib import Path

import pytest

from cluster.secured import output_of
from local_pool import (
    NATIVE_ENVIRONMENT,
    PATIENCE,
    PROGRAM,
    TRANSIENT,
    eventually,
    free_address,
)
from operations.host import DEPLOY


@pytest.mark.parametrize("sharing", [{}, {"RANGEWELL_SHARE_MEMORY": "true"}], ids=["as given", "sharing"])
def test_the_systemd_units_start_a_pool(host, monkeypatch, sharing):
    monkeypatch.delenv("RANGEWELL_SHARED_MEMORY", raising=False)
    meta = free_address()
    # The environment outranks the settings files.
    for role, variables in {
        "custodian": {},
        "meta": {"RANGEWELL_LISTEN": meta, "RANGEWELL_LEDGER": host.ledger},
        "node": {"RANGEWELL_LISTEN": free_address(), "RANGEWELL_POOL": meta, "RANGEWELL_MEMORY": "8MiB"}
        | sharing,
    }.items():
        unit = host.folder / f"rangewell-{role}.service"
        for file in (DEPLOY / "systemd").glob(f"*{role}.*"):
            (host.folder / file.name).write_text(host.localise(file.read_text()))
        verdict = subprocess.run(["systemd-analyze", "verify", unit], capture_output=True, text=True)
        assert verdict.returncode == 0 and unit.name not in verdict.stderr, verdict.stderr
        command = shlex.split(re.search("^ExecStart=(.*)", unit.read_text(), re.M)[1])
        variables["RANGEWELL_HTTP"] = free_address()
        process = host.start(command, variables)
    with host.connect(meta) as pool:
        eventually(lambda: pool.status()["nodes"])
        eventually(lambda: pool.put("k", b"data", replicas=1), despite=TRANSIENT)
        assert pool.read("k", timeout=PATIENCE) == b"data"
        pool.put("large", bytes(1 << 20), PATIENCE, replicas=1)
        assert pool.read("large", timeout=PATIENCE) == bytes(1 << 20)
        assert (pool.counters()["shared_bytes_received"] > 0) == bool(sharing)
        process.terminate()  # As `systemctl restart rangewell-node` does.
        assert process.wait(PATIENCE) == 0
        host.start(command, variables)
        assert eventually(lambda: pool.read("k"), despite=TRANSIENT) == b"data"


def test_the_drop_in_gives_a_node_disks(host):
    text = (DEPLOY / "systemd" / "disk.conf").read_text().replace("2TB", "32MiB")
    text = re.sub(r"/mnt/(\w+)/rangewell", rf"{host.folder}/\1", text)
    unit = host.folder / "rangewell-node.service"
    unit.write_text(host.localise((DEPLOY / "systemd" / unit.name).read_text()) + text)
    verdict = subprocess.run(["systemd-analyze", "verify", unit], capture_output=True, text=True)
    assert verdict.returncode == 0 and unit.name not in verdict.stderr, verdict.stderr
    variables = dict(re.findall(r"^Environment=(\w+)=(.*)", text, re.M))
    assert f"ReadWritePaths=-{variables['RANGEWELL_DISK'].replace(',', ' -')}\n" in text
    assert "Requires" not in text
    (host.folder / "nvme0").mkdir()
    assert 16 << 20 < host.disk_capacity([], variables) <= 32 << 20  # The other is not mounted.
    host.stop()
    (host.folder / "nvme1").mkdir()
    assert 32 << 20 < host.disk_capacity([], variables) <= 64 << 20


@pytest.mark.parametrize("role", ["meta", "node", "custodian"])
def test_systemd_restarts_a_server_whatever_its_exit_code(role):
    unit = (DEPLOY / "systemd" / f"rangewell-{role}.service").read_text()
    assert "\nRestart=always\n" in unit and "RestartPreventExitStatus" not in unit


def test_the_drop_in_starts_etcd_through_its_guard(host):
    client, peer = free_address(), free_address()
    [command] = re.findall("^ExecStart=(.+) .DAEMON_ARGS", (DEPLOY / "etcd" / "guard.conf").read_text(), re.M)
    command = command.replace("/usr/local/bin/rangewell", str(PROGRAM)).replace(
        "/run/etcd-guard", str(host.folder)
    )
    variables = {
        "ETCD_DATA_DIR": f"{host.folder}/etcd",
        "ETCD_INITIAL_CLUSTER": f"default=http://{peer}",
        **dict.fromkeys(["ETCD_LISTEN_CLIENT_URLS", "ETCD_ADVERTISE_CLIENT_URLS"], f"http://{client}"),
        **dict.fromkeys(["ETCD_LISTEN_PEER_URLS", "ETCD_INITIAL_ADVERTISE_PEER_URLS"], f"http://{peer}"),
    }
    host.start(command.split(), variables)
    output_of("init", f"--ledger=etcd:{client}", f"--timeout={PATIENCE}")
    assert (host.folder / "note").exists()


def test_etcd_lets_no_stranger_in_at_either_port(host):
    client, peer = free_address(), free_address()
    text = re.sub(",etcd-2=.*", "", (DEPLOY / "etcd" / "etcd.env").read_text())
    text = (
        text.replace("10.0.0.1:2379", client)
        .replace("10.0.0.1:2380", peer)
        .replace("/etc/etcd", str(host.folder))
    )
    variables = dict(re.findall("^(ETCD_[A-Z_]+)=(.*)", text, re.M))
    host.start(["etcd", f"--data-dir={host.folder}/etcd"], variables)
    tls = [f"--tls-{name}={host.folder}/{name}.pem" for name in ("ca", "cert", "key")]
    output_of("init", f"--ledger=etcd:{client}", f"--timeout={PATIENCE}", *tls)

    def lists_keys(url: str, *flags: str) -> bool:
        command = [
            "etcdctl",
            f"--endpoints={url}",
            f"--cacert={host.folder}/ca.pem",
            *flags,
            "get",
            "",
            "--from-key",
        ]
        listing = subprocess.run(command, capture_output=True, env=NATIVE_ENVIRONMENT | {"ETCDCTL_API": "3"})
        return b"rangewell/" in listing.stdout

    server = (
        f"--cert={host.folder}/cert.pem",
        f"--key={host.folder}/key.pem",
        f"--command-timeout={PATIENCE}s",
    )
    assert lists_keys(f"https://{client}", *server)
    for url in f"https://{client}", f"http://{client}", f"https://{peer}", f"http://{peer}":
        assert not lists_keys(url, "--command-timeout=1s"), url


def test_the_dockerfile_passes_its_linter():
    subprocess.run([Path(sys.executable).with_name("hadolint"), DEPLOY / "Dockerfile"], check=True)


def test_the_program_is_hardened():
    listing = subprocess.check_output(["readelf", "--wide", "--dynamic", "--dyn-syms", PROGRAM], text=True)
    assert "BIND_NOW" in listing and "__stack_chk_fail" in listing

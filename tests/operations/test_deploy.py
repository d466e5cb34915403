"""The files in deploy/ pass their linters, and their commands, moved to loopback, make a working pool."""

import re
import shlex
import subprocess
import sys
from pathlib import Path

import kubernetes_validate
import pytest
import yaml

import rangewell
from cluster.secured import output_of
from local_pool import (
    DIRECT,
    NATIVE_ENVIRONMENT,
    PATIENCE,
    PROGRAM,
    ROOT,
    TRANSIENT,
    eventually,
    free_address,
)

DEPLOY = ROOT / "deploy"


class Host:
    """Runs processes with `tmp_path` in the place of /etc/rangewell, and with a SQLite ledger."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.ledger = f"sqlite:{folder}/ledger.db"
        self.processes: list[subprocess.Popen] = []
        output_of("secret", "-o", folder / "secret")
        output_of("certs", folder, "127.0.0.1")

    def localise(self, text: str) -> str:
        return text.replace("/etc/rangewell", str(self.folder)).replace(
            "/usr/local/bin/rangewell", str(PROGRAM)
        )

    def start(self, command: list[str], variables: dict[str, str], **options) -> subprocess.Popen:
        path = {"PATH": f"{PROGRAM.parent}:{NATIVE_ENVIRONMENT['PATH']}"}
        command = ["setpriv", "--pdeathsig=KILL", *map(self.localise, command)]
        variables = {name: self.localise(value) for name, value in variables.items()}
        self.processes.append(subprocess.Popen(command, env=NATIVE_ENVIRONMENT | path | variables, **options))
        return self.processes[-1]

    def connect(self, address: str) -> rangewell.Pool:
        output_of(
            "token",
            "--secret-file",
            self.folder / "secret",
            "--allow=write",
            "*",
            "-o",
            self.folder / "token",
        )
        keys = {"token_file": self.folder / "token", "tls_ca_file": self.folder / "ca.pem"}
        pool = eventually(lambda: rangewell.connect(address, timeout=PATIENCE, **keys), despite=TRANSIENT)
        for name, file in keys.items():  # Neither is enough alone.
            with pytest.raises(rangewell.Denied):
                rangewell.connect(address, timeout=PATIENCE, **{name: file})
        return pool


@pytest.fixture
def host(tmp_path):
    yield (host := Host(tmp_path))
    for process in host.processes:
        process.kill()
        process.wait()


@pytest.mark.parametrize("sharing", [{}, {"RANGEWELL_SHARE_MEMORY": "true"}], ids=["as given", "sharing"])
def test_the_systemd_units_start_a_pool(host, monkeypatch, sharing):
    monkeypatch.delenv("RANGEWELL_SHARED_MEMORY", raising=False)
    meta = free_address()
    output_of("init", "--ledger", host.ledger)
    # The environment outranks the settings files.
    for role, variables in {
        "meta": {"RANGEWELL_LISTEN": meta, "RANGEWELL_LEDGER": host.ledger},
        "node": {"RANGEWELL_LISTEN": free_address(), "RANGEWELL_POOL": meta, "RANGEWELL_MEMORY": "8MiB"}
        | sharing,
    }.items():
        unit = host.folder / f"rangewell-{role}.service"
        for file in unit, host.folder / f"{role}.conf":
            file.write_text(host.localise((DEPLOY / "systemd" / file.name).read_text()))
        verdict = subprocess.run(["systemd-analyze", "verify", unit], capture_output=True, text=True)
        assert verdict.returncode == 0 and unit.name not in verdict.stderr, verdict.stderr
        command = shlex.split(re.search("^ExecStart=(.*)", unit.read_text(), re.M)[1])
        host.start(command, variables | {"RANGEWELL_HTTP": free_address()})
    with host.connect(meta) as pool:
        eventually(lambda: pool.status()["nodes"])
        eventually(lambda: pool.put("k", b"data", replicas=1), despite=TRANSIENT)
        assert pool.read("k", timeout=PATIENCE) == b"data"
        pool.put("large", bytes(1 << 20), PATIENCE, replicas=1)
        assert pool.read("large", timeout=PATIENCE) == bytes(1 << 20)
        assert (pool.counters()["shared_bytes_received"] > 0) == bool(sharing)


@pytest.mark.parametrize("role", ["meta", "node"])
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


def manifests() -> dict[str, dict]:
    """By kind."""
    files = (DEPLOY / "kubernetes").glob("*.yaml")
    return {manifest["kind"]: manifest for file in files for manifest in yaml.safe_load_all(file.read_text())}


class Pod:
    """Does to a workload's container what the kubelet would, with free ports in the place of its own."""

    def __init__(self, host: Host, kind: str, settings: dict[str, str], **variables: str) -> None:
        self.host = host
        (self.container,) = manifests()[kind]["spec"]["template"]["spec"]["containers"]
        ports = self.container.get("ports", [])
        self.addresses = {port["name"]: free_address() for port in ports}
        self.moves = {f"127.0.0.1:{port['containerPort']}": self.addresses[port["name"]] for port in ports}
        self.variables = variables
        for variable in self.container["env"]:
            setting = variable.get("valueFrom", {}).get("configMapKeyRef")
            value = settings[setting["key"]] if setting else self.expand(variable.get("value", "127.0.0.1"))
            self.variables[variable["name"]] = value
        self.process = host.start(["rangewell", *map(self.expand, self.container["args"])], self.variables)

    def expand(self, text: str) -> str:
        text = re.sub(r"\$\((\w+)\)", lambda match: self.variables[match[1]], text)
        return re.sub(r"127\.0\.0\.1:\d+", lambda match: self.moves[match[0]], text)

    def await_probes(self) -> None:
        for probe in ("livenessProbe", "readinessProbe"):
            get = self.container[probe]["httpGet"]
            url = f"http://{self.addresses[get['port']]}{get['path']}"
            eventually(lambda url=url: DIRECT.open(url, timeout=PATIENCE).read(), despite=(OSError,))

    def start_hook(self, **options) -> subprocess.Popen:
        command = self.container["lifecycle"]["preStop"]["exec"]["command"]
        return self.host.start(command, self.variables | {"NODE_PID": str(self.process.pid)}, **options)

    def delete(self, hook: subprocess.Popen | None = None) -> None:
        assert (hook or self.start_hook()).wait(PATIENCE) == 0
        self.process.terminate()
        assert self.process.wait(PATIENCE) == 0


def test_the_kubernetes_manifests_match_the_schemas():
    assert len(manifests()) == 6
    for manifest in manifests().values():
        kubernetes_validate.validate(manifest, kubernetes_validate.latest_version(), strict=True)


def test_the_kubernetes_containers_make_a_pool_whose_nodes_drain_themselves(host):
    settings = {"ledger": host.ledger, "memory": "8MiB", "pool": ""}
    assert settings.keys() == manifests()["ConfigMap"]["data"].keys()
    assert Pod(host, "Job", settings).process.wait(PATIENCE) == 0
    meta = Pod(host, "StatefulSet", settings)
    settings["pool"] = meta.addresses["pool"]
    nodes = [Pod(host, "DaemonSet", settings, RANGEWELL_DOMAIN=f"host{i}") for i in range(3)]
    for pod in (meta, *nodes):
        pod.await_probes()
    with host.connect(settings["pool"]) as pool:
        assert pool.put("k", b"data", replicas=1, timeout=PATIENCE)
        (holder,) = pool.stat("k", timeout=PATIENCE).holders
        next(pod for pod in nodes if pod.addresses["pool"] == holder).delete()
        assert pool.read("k", timeout=PATIENCE) == b"data"


@pytest.mark.parametrize(
    ("nodes", "count", "complaint"), [(2, 4, b"failure domain"), (3, 90, b"nowhere to go")]
)
def test_a_pod_that_cannot_be_drained_waits_for_another_node(host, nodes, count, complaint):
    settings = {"ledger": host.ledger, "memory": "8MiB"}
    meta = Pod(host, "StatefulSet", settings)
    settings["pool"] = meta.addresses["pool"]
    pods = [Pod(host, "DaemonSet", settings, RANGEWELL_DOMAIN=f"host{i}") for i in range(nodes)]
    for pod in (meta, *pods):
        pod.await_probes()
    with host.connect(settings["pool"]) as pool:
        keys = [f"k{i}" for i in range(count)]
        for key in keys:
            eventually(lambda key=key: [pool.put(key, bytes(400_000), replicas=1)], despite=TRANSIENT)
        held = {
            key: info.holders for key, info in zip(keys, pool.stat_many(keys, PATIENCE), strict=True) if info
        }
        pod = next(pod for pod in pods if pod.addresses["pool"] in held[keys[-1]])

        hook = pod.start_hook(stderr=subprocess.PIPE)
        assert any(complaint in line for line in hook.stderr), "no drain failed"
        assert any(complaint in line for line in hook.stderr), "the hook gave up"
        Pod(host, "DaemonSet", settings | {"memory": "32MiB"}, RANGEWELL_DOMAIN="added")
        pod.delete(hook)
        for key in [key for key, holders in held.items() if pod.addresses["pool"] in holders]:
            assert pool.read(key, timeout=PATIENCE) == bytes(400_000)


def test_an_empty_pod_that_cannot_be_drained_takes_no_put_once_its_hook_has_ended(host):
    settings = {"ledger": host.ledger, "memory": "8MiB"}
    meta = Pod(host, "StatefulSet", settings)
    settings["pool"] = meta.addresses["pool"]
    pods = [Pod(host, "DaemonSet", settings, RANGEWELL_DOMAIN=f"host{i}") for i in range(2)]
    for pod in (meta, *pods):
        pod.await_probes()
    with host.connect(settings["pool"]) as pool:
        assert pods[0].start_hook().wait(PATIENCE) == 0
        for key in map(str, range(20)):
            eventually(lambda key=key: [pool.put(key, bytes(100_000), replicas=1)], despite=TRANSIENT)
            assert list(pool.stat(key, timeout=PATIENCE).holders) == [pods[1].addresses["pool"]]


def test_a_pod_that_never_joined_a_pool_can_be_deleted(host):
    pod = Pod(host, "DaemonSet", {"memory": "8MiB", "pool": free_address()})
    eventually(lambda: DIRECT.open(f"http://{pod.addresses['http']}/healthz").read(), despite=(OSError,))
    pod.delete()


def test_the_program_is_hardened():
    listing = subprocess.check_output(["readelf", "--wide", "--dynamic", "--dyn-syms", PROGRAM], text=True)
    assert "BIND_NOW" in listing and "__stack_chk_fail" in listing

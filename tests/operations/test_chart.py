"""The Helm chart installs, and its containers' commands, moved to loopback, make a working pool."""

import base64
import os
import re
import shutil
import socket
import ssl
import subprocess
from collections.abc import Iterator
from pathlib import Path

import kubernetes_validate
import pytest
import yaml

from cluster.access.test_taken_names import taken
from local_pool import DIRECT, PATIENCE, ROOT, TRANSIENT, eventually, free_address, run_program
from operations.host import Host
from operations.kubernetes import CHART, ApiServer, Manifest, Pod, helm, pod_spec, rendered

ROLES = "etcd", "meta", "node"


@pytest.fixture
def api(tmp_path_factory: pytest.TempPathFactory) -> Iterator[ApiServer]:
    host = Host(tmp_path_factory.mktemp("api"))
    yield ApiServer(host)
    host.stop()


def keys_in(api: ApiServer) -> dict[str, bytes]:
    data = api.call("api/v1/namespaces/cache/secrets/pool-keys")["data"]
    return {name: base64.b64decode(value) for name, value in data.items()}


def test_the_chart_passes_its_linter_and_matches_the_schemas() -> None:
    helm("lint", "--strict", CHART, "--set=existingSecret=own")
    assert len(rendered()) == 17
    for manifest in rendered().values():
        kubernetes_validate.validate(manifest, kubernetes_validate.latest_version(), strict=True)
    version = yaml.safe_load((CHART / "Chart.yaml").read_text())["appVersion"]
    assert version in run_program("--version").stdout.decode().split()


@pytest.mark.parametrize(
    ("memory", "size", "limit"),
    [("16Gi", 16 << 30, "17332Mi"), ("1.5GiB", 3 << 29, "1741Mi"), ("200G", 200 * 10**9, "200400Mi")],
)
def test_a_nodes_limit_follows_its_memory(memory: str, size: int, limit: str) -> None:
    (container,) = pod_spec("node", f"node.memory={memory}")["containers"]
    assert {"name": "RANGEWELL_MEMORY", "value": str(size)} in container["env"]
    assert container["resources"]["limits"] == {"memory": limit}


@pytest.mark.parametrize(
    "setting",
    [
        "node.memory=16",
        "node.memory=lots",
        "node.memroy=1Gi",
        "node.disk.size=1Ti",
        "node.disk.paths={/a}",
        "etcd.replicas=2",
        "poolId=short",
    ],
)
def test_a_bad_value_is_refused_by_name(setting: str) -> None:
    with pytest.raises(
        RuntimeError, match=setting.split("=")[0].removeprefix("node.").removeprefix("etcd.").split(".")[0]
    ):
        rendered(setting)


def test_the_chart_runs_as_many_meta_servers_as_it_is_told() -> None:
    assert rendered("meta.replicas=5")["StatefulSet/pool-meta"]["spec"]["replicas"] == 5


def test_a_node_is_not_taken_for_dead_while_it_waits_for_a_stalled_drive() -> None:
    (container,) = pod_spec("node")["containers"]
    probe = container.get("startupProbe", container["livenessProbe"])
    assert probe["httpGet"] == container["livenessProbe"]["httpGet"]
    assert (probe.get("failureThreshold", 3) - 1) * probe.get("periodSeconds", 10) >= 2 * 30


def test_a_node_gets_its_hosts_disks(host: Host) -> None:
    settings = "node.disk.paths={/mnt/a,/mnt/b}", "node.disk.size=32Mi"
    manifest = rendered(*settings)["DaemonSet/pool-node"]
    kubernetes_validate.validate(manifest, kubernetes_validate.latest_version(), strict=True)
    spec = pod_spec("node", *settings)
    (container,) = spec["containers"]
    paths = {each["name"]: each["hostPath"]["path"] for each in spec["volumes"] if "hostPath" in each}
    mounts = [each["mountPath"] for each in container["volumeMounts"] if each["name"] in paths]
    assert list(paths.values()) == ["/mnt/a", "/mnt/b"] and f"--disk={','.join(mounts)}" in container["args"]
    flags = [
        word.replace("/var/cache/rangewell", str(host.folder))
        for word in container["args"]
        if "-disk" in word
    ]
    assert {each["hostPath"]["type"] for each in spec["volumes"] if "hostPath" in each} == {
        "DirectoryOrCreate"
    }
    (host.folder / "0").mkdir()
    assert 16 << 20 < host.disk_capacity(flags, {}) <= 32 << 20  # The other is not mounted.
    host.stop()
    (host.folder / "1").mkdir()
    assert 32 << 20 < host.disk_capacity(flags, {}) <= 64 << 20


def test_an_upgrade_keeps_the_keys_and_renews_the_certificate(api: ApiServer, tmp_path: Path) -> None:
    with pytest.raises(RuntimeError, match="set existingSecret"):
        api.install()
    api.add_host("127.0.0.1")
    assert "RANGEWELL_POOL=ID@pool-meta-0.pool-meta.cache.svc.cluster.local:7400," in api.install()
    for role in ROLES:
        pod = {"metadata": {"name": role}, "spec": pod_spec(role).copy()}
        pod["spec"]["volumes"] = [*pod["spec"]["volumes"], {"name": "data", "emptyDir": {}}]
        admitted = api.call("api/v1/namespaces/cache/pods?fieldValidation=Strict", pod)["spec"]
        assert admitted["priority"] == 1_000_000
        assert any(each["key"] == "nvidia.com/gpu" for each in admitted["tolerations"]) == (role == "node")

    before = keys_in(api)
    api.add_host("127.0.0.2")
    api.install()
    after = keys_in(api)
    assert {name for name in before if before[name] != after[name]} == {"cert.pem"}
    (tmp_path / "ca.pem").write_bytes(before["ca.pem"])
    verify = ["openssl", "verify", "-CAfile", tmp_path / "ca.pem", "-verify_ip", "127.0.0.2"]
    assert [subprocess.run(verify, input=keys["cert.pem"]).returncode for keys in (before, after)] == [2, 0]
    with pytest.raises(RuntimeError, match="Set it back to 3"):
        api.install("--set=etcd.replicas=5")


def test_only_an_install_founds_a_pool(api: ApiServer) -> None:
    path = "apis/batch/v1/namespaces/cache/jobs"

    def jobs() -> list[Manifest]:
        return [job for job in api.call(path)["items"] if "deletionTimestamp" not in job["metadata"]]

    api.add_host("127.0.0.1")
    api.install("--set=image.tag=mistyped")
    api.install("--set=image.tag=right")
    (job,) = jobs()
    assert "mistyped" not in job["spec"]["template"]["spec"]["containers"][0]["image"]
    api.call(f"{path}/{job['metadata']['name']}/status", job | {"status": {"succeeded": 1}}, "PUT")
    for _ in range(2):
        api.install()
        assert not jobs()


def test_an_upgrade_from_a_chart_without_ids_asks_for_the_pools(api: ApiServer) -> None:
    path = "api/v1/namespaces/cache/secrets/pool-keys"
    api.add_host("127.0.0.1")
    api.install()
    manifest, secret = api.call(path), keys_in(api)["secret"].split()[0]
    manifest["data"]["secret"] = base64.b64encode(secret).decode()
    api.call(path, manifest, "PUT")
    with pytest.raises(RuntimeError, match="poolId=ID"):
        api.install()
    api.install("--set-string=poolId=0123456789012345")
    assert keys_in(api)["secret"] == secret
    for role in "meta", "node":
        (container,) = pod_spec(role, "poolId=0123456789abcdef")["containers"]
        assert {"name": "RANGEWELL_POOL_ID", "value": "0123456789abcdef"} in container["env"]


def test_an_upgrade_from_a_chart_with_rolling_updates_works_as_the_changelog_says(
    api: ApiServer, tmp_path: Path
) -> None:
    templates = shutil.copytree(CHART, tmp_path / "earlier") / "templates"
    (templates / "rollout.yaml").unlink()
    for file in templates.glob("*.yaml"):
        file.write_text(re.sub(r".*replacedByRollout.*\n", "", file.read_text()))
    api.add_host("127.0.0.1")
    helm("install", "--create-namespace", "pool", templates.parent, kubeconfig=api.kubeconfig)
    with pytest.raises(RuntimeError, match="kubectl patch"):
        api.install()
    (patch,) = re.findall(r"patch statefulset .* -p '(.*)'", (ROOT / "CHANGELOG.md").read_text())
    for role in "etcd", "meta":
        api.call(f"apis/apps/v1/namespaces/cache/statefulsets/pool-{role}", yaml.safe_load(patch), "PATCH")
    api.install()
    nodes = api.call("apis/apps/v1/namespaces/cache/daemonsets/pool-node")
    assert nodes["spec"]["updateStrategy"]["type"] == "OnDelete"


def test_a_rollback_undoes_no_revocation(api: ApiServer, tmp_path: Path) -> None:
    path = "api/v1/namespaces/cache/secrets/pool-keys"

    def revoke(name: str) -> bytes:
        manifest, secret = api.call(path), keys_in(api)["secret"] + f"\nrevoke {name}".encode()
        manifest["data"]["secret"] = base64.b64encode(secret).decode()
        api.call(path, manifest, "PUT")
        return secret

    # The first chart had the Secrets in its manifest.
    keys = shutil.copytree(CHART, tmp_path / "first") / "templates/keys.yaml"
    keys.write_text(re.sub(r".*outsideRevisions.*\n", "", keys.read_text()))
    api.add_host("127.0.0.1")
    helm("install", "--create-namespace", "pool", tmp_path / "first", kubeconfig=api.kubeconfig)
    revoke("one")
    first = keys_in(api)
    api.install()
    assert {name for name in first if first[name] != keys_in(api)[name]} == {"cert.pem"}

    secret = revoke("two")
    api.install("--set=image.tag=next")
    before = keys_in(api)
    helm("rollback", "pool", kubeconfig=api.kubeconfig)
    assert keys_in(api) == before and before["secret"] == secret and before["ca.pem"] == first["ca.pem"]

    api.call(path, method="DELETE")  # As by an upgrade that died while it replaced the Secret.
    with pytest.raises(RuntimeError, match="pool-keys is gone"):
        api.install()


def test_the_containers_make_a_pool_whose_nodes_drain_themselves(api: ApiServer, host: Host) -> None:
    api.add_host("127.0.0.1")
    api.install()
    for name, value in keys_in(api).items():
        (host.folder / name).write_bytes(value)
    etcds, metas = ([Pod(host, role, {}, ordinal) for ordinal in range(3)] for role in ("etcd", "meta"))
    nodes = [Pod(host, "node", {"memory": "8MiB"}, RANGEWELL_DOMAIN=f"host{i}") for i in range(3)]
    assert Pod(host, "init", {}).process.wait(PATIENCE) == 0
    for pod in (*etcds, *metas, *nodes):
        pod.await_probes()
    with host.connect(address := metas[0].addresses["pool"]) as pool:
        assert pool.put("k", b"data", replicas=1, timeout=PATIENCE)
        (holder,) = pool.stat("k", timeout=PATIENCE).holders
        next(pod for pod in nodes if pod.addresses["pool"] == holder).delete()
        assert pool.read("k", timeout=PATIENCE) == b"data"

    trust = ssl.create_default_context(cafile=host.folder / "ca.pem")
    for name in "pool-meta", "pool-meta-2.pool-meta":
        for suffix in "", ".cache", ".cache.svc", ".cache.svc.cluster.local":
            trust.wrap_socket(
                socket.create_connection(address.split(":")), server_hostname=name + suffix
            ).close()


def test_a_pod_that_is_replaced_beside_a_custodian_keeps_its_objects(host: Host) -> None:
    settings = {"ledger": host.ledger, "memory": "8MiB"}
    meta = Pod(host, "meta", settings)
    Pod(host, "custodian", {})
    node = Pod(host, "node", settings | {"pool": meta.addresses["pool"]})  # It has nowhere to drain to.
    node.await_probes()
    with host.connect(meta.addresses["pool"]) as pool:
        eventually(lambda: [pool.put("k", b"data", replicas=1)], despite=TRANSIENT)
        node.delete()
        node.start()
        node.await_probes()
        assert pool.read("k", timeout=PATIENCE) == b"data"
    assert rendered()["DaemonSet/pool-custodian"]["spec"]["updateStrategy"] == {"type": "OnDelete"}


@pytest.mark.parametrize(
    ("nodes", "count", "complaint"), [(2, 4, b"failure domain"), (3, 90, b"nowhere to go")]
)
def test_a_pod_that_cannot_be_drained_waits_for_another_node(host, nodes, count, complaint):
    settings = {"ledger": host.ledger, "memory": "8MiB"}
    meta = Pod(host, "meta", settings)
    settings["pool"] = meta.addresses["pool"]
    pods = [Pod(host, "node", settings, RANGEWELL_DOMAIN=f"host{i}") for i in range(nodes)]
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
        Pod(host, "node", settings | {"memory": "32MiB"}, RANGEWELL_DOMAIN="added")
        pod.delete(hook)
        for key in [key for key, holders in held.items() if pod.addresses["pool"] in holders]:
            assert pool.read(key, timeout=PATIENCE) == bytes(400_000)


def test_an_empty_pod_that_cannot_be_drained_takes_no_put_once_its_hook_has_ended(host):
    settings = {"ledger": host.ledger, "memory": "8MiB"}
    meta = Pod(host, "meta", settings)
    settings["pool"] = meta.addresses["pool"]
    pods = [Pod(host, "node", settings, RANGEWELL_DOMAIN=f"host{i}") for i in range(2)]
    for pod in (meta, *pods):
        pod.await_probes()
    with host.connect(settings["pool"]) as pool:
        assert pods[0].start_hook().wait(PATIENCE) == 0
        for key in map(str, range(20)):
            eventually(lambda key=key: [pool.put(key, bytes(100_000), replicas=1)], despite=TRANSIENT)
            assert list(pool.stat(key, timeout=PATIENCE).holders) == [pods[1].addresses["pool"]]


def test_a_pod_that_never_joined_a_pool_can_be_deleted(host):
    pod = Pod(host, "node", {"memory": "8MiB", "pool": free_address()})
    eventually(lambda: DIRECT.open(f"http://{pod.addresses['http']}/healthz").read(), despite=(OSError,))
    pod.delete()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can become another user")
def test_a_pod_drains_though_another_user_has_its_custodians_name(host: Host) -> None:
    settings = {"ledger": host.ledger, "memory": "8MiB"}
    meta = Pod(host, "meta", settings)
    node = Pod(host, "node", settings | {"pool": meta.addresses["pool"]})
    node.await_probes()
    with taken("custodian/" + host.localise(node.variables["RANGEWELL_CUSTODIAN"])):
        assert node.start_hook().wait(PATIENCE) == 0
    metrics = DIRECT.open(f"http://{node.addresses['http']}/metrics", timeout=PATIENCE).read()
    assert b"rangewell_node_draining 1" in metrics.splitlines()


def test_the_manuals_recover_command_dials_only_names_in_the_manuals_certificate() -> None:
    manual = (CHART.parent / "README.md").read_text().replace("\\\n", " ")

    def words(pattern: str) -> list[str]:
        (text,) = re.findall(pattern, manual)
        return subprocess.check_output(["bash", "-c", f"echo {text}"], text=True).split()

    (servers,) = words(r"rangewell recover .* --pool (.*)")
    dialled = {server.split(":")[0] for server in servers.split(",")}
    assert len(dialled) == 3 and dialled <= set(words(r"rangewell certs \. ([^$]*)"))

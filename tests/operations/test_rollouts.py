"""The chart's rollout pod, beside Kubernetes's real controllers and made-up hosts, some of them dead."""

import re
import threading
import time
import urllib.error
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest

from local_pool import ROOT, eventually
from operations.host import Host
from operations.kubernetes import TOOLS, ApiServer, Manifest, helm, pod_spec

HOSTS = [f"host{i}" for i in range(5)]
ROLES = "etcd", "meta", "node", "custodian"
PODS = "api/v1/namespaces/cache/pods"
DRAINED = "it is being drained, or has been"


def role_of(pod: Manifest) -> str:
    return pod["metadata"]["labels"]["app.kubernetes.io/component"]


def tag_of(pod: Manifest) -> str:
    return pod["spec"]["containers"][0]["image"].split(":")[1]


def host_of(pod: Manifest) -> str:
    """The first host has the etcd member that is replaced last, and the first meta server to be."""
    if role_of(pod) in ("etcd", "meta"):
        ordinal = int(pod["metadata"]["name"][-1])
        return HOSTS[ordinal if role_of(pod) == "etcd" else 2 - ordinal]
    required = pod["spec"]["affinity"]["nodeAffinity"]["requiredDuringSchedulingIgnoredDuringExecution"]
    return required["nodeSelectorTerms"][0]["matchFields"][0]["values"][0]


class Cluster:
    """Stands in for the scheduler, the kubelets and the controller that notices dead hosts."""

    def __init__(self, host: Host) -> None:
        self.api = ApiServer(host)
        self.dead: set[str] = set()  # Hosts whose kubelets do nothing.
        self.drained: set[str] = set()  # Hosts whose nodes say so.
        self.probes_lag = False  # So that a drained node is still ready.
        self.failing: set[str] = set()  # Roles whose probes fail.
        self.stopped: list[str] = []  # The roles of the running pods that were deleted, in order.
        self.log = host.folder / "rollout.log"
        self.done = host.folder / "done"  # What the rollout pod's probe looks for.
        for name in HOSTS:
            self.api.add_host("127.0.0.1", name)
        controllers = f"""{TOOLS}/kube-controller-manager --kubeconfig={self.api.kubeconfig}
            --controllers=daemonset,statefulset --leader-elect=false --secure-port=0 --kube-api-qps=500"""
        host.start(controllers.split(), {})
        self.health = HTTPServer(("127.0.0.1", 0), self.health_check())
        threading.Thread(target=self.health.serve_forever, daemon=True).start()
        self.api.install("--set=image.tag=mistyped")
        self.start_rollout(host)

    def health_check(self) -> type[BaseHTTPRequestHandler]:
        dead, drained = self.dead, self.drained

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.send_response(503 if self.path.strip("/") in dead else 200)
                self.end_headers()
                self.wfile.write(DRAINED.encode() if self.path.strip("/") in drained else b"")

        return Handler

    def start_rollout(self, host: Host) -> None:
        """With only its own account's rights. It asks each pod's health at /HOST of one server."""
        spec = pod_spec("rollout")
        path = f"api/v1/namespaces/cache/serviceaccounts/{spec['serviceAccountName']}/token"
        (host.folder / "token").write_text(self.api.call(path, {"spec": {}})["status"]["token"])
        (host.folder / "ca.crt").symlink_to("ca.pem")
        (container,) = spec["containers"]
        variables = {each["name"]: each["value"] for each in container["env"]}
        variables["RULE"] = variables["RULE"].replace(
            '"http://', f'"http://127.0.0.1:{self.health.server_port}/\\(.spec.nodeName)#'
        )
        variables |= {"ACCOUNT": str(host.folder), "PAUSE": "0.05", "KUBERNETES_SERVICE_HOST": "127.0.0.1"}
        variables["KUBERNETES_SERVICE_PORT"] = self.api.url.split(":")[2]
        assert container["readinessProbe"]["exec"]["command"] == ["test", "-e", variables["DONE"]]
        variables["DONE"] = str(self.done)
        with self.log.open("w") as log:
            host.start(container["command"], variables, stdout=log)

    def pods(self) -> list[Manifest]:
        return self.api.call(PODS)["items"]

    def set_status(self, pod: Manifest, ready: bool) -> None:
        status = {
            "phase": "Pending" if tag_of(pod) == "mistyped" else "Running",
            "conditions": [{"type": "Ready", "status": str(ready)}],
            "podIP": "127.0.0.1",
        }
        if pod["status"]["phase"] != status["phase"] or ready != is_ready(pod):
            self.api.call(f"{PODS}/{pod['metadata']['name']}/status", {"status": status}, "PATCH")

    def step(self) -> None:
        pods = [pod for pod in self.pods() if host_of(pod) not in self.dead]
        for role in ROLES:
            away = [pod["metadata"]["name"] for pod in pods if role_of(pod) == role and is_taken(pod)]
            assert len(away) <= 1, "a rollout has taken two pods at once"
        for pod in pods:
            path = f"{PODS}/{pod['metadata']['name']}"
            try:
                if "nodeName" not in pod["spec"]:
                    name = {"name": pod["metadata"]["name"]}
                    self.api.call(f"{path}/binding", {"metadata": name, "target": {"name": host_of(pod)}})
                elif "deletionTimestamp" in pod["metadata"]:
                    self.stopped += [role_of(pod)] if is_taken(pod) else []
                    self.api.call(f"{path}?gracePeriodSeconds=0", method="DELETE")
                else:
                    drained = role_of(pod) == "node" and host_of(pod) in self.drained and not self.probes_lag
                    failing = tag_of(pod) == "mistyped" or role_of(pod) in self.failing
                    self.set_status(pod, not drained and not failing)
            except urllib.error.HTTPError as error:
                assert error.code in (404, 409)  # It has been deleted meanwhile.

    def run_until(self, condition: Callable[[], bool]) -> None:
        eventually(lambda: self.step() or condition())

    def said(self, role: str) -> str:
        lines = [line for line in self.log.read_text().splitlines() if line.startswith(f"{role}: ")]
        return lines[-1].split(": ", 1)[1] if lines else ""

    def running(self, role: str, tag: str) -> int:
        return sum(role_of(pod) == role and tag_of(pod) == tag and is_ready(pod) for pod in self.pods())

    def tags(self, role: str) -> list[str]:
        """By host, with a dash where no pod is."""
        tags = {host_of(pod): tag_of(pod) for pod in self.pods() if role_of(pod) == role}
        return [tags.get(name, "-") for name in HOSTS]

    def taint(self, name: str, *taints: str) -> None:
        """Each is written as KEY=VALUE:EFFECT."""
        parsed = [
            dict(zip(("key", "value", "effect"), re.split("[=:]", each), strict=True)) for each in taints
        ]
        self.api.call(f"api/v1/nodes/{name}", {"spec": {"taints": parsed}}, "PATCH")

    def notice(self, name: str, alive: bool) -> None:
        taints = [
            {"key": "node.kubernetes.io/unreachable", "effect": each} for each in ("NoExecute", "NoSchedule")
        ]
        conditions = [{"type": "Ready", "status": "True" if alive else "Unknown"}]
        self.api.call(f"api/v1/nodes/{name}/status", {"status": {"conditions": conditions}}, "PATCH")
        self.api.call(f"api/v1/nodes/{name}", {"spec": {"taints": [] if alive else taints}}, "PATCH")
        for pod in self.pods():
            if host_of(pod) == name:
                self.set_status(pod, ready=alive)


def is_ready(pod: Manifest) -> bool:
    return any(
        each["type"] == "Ready" and each["status"] == "True" for each in pod["status"].get("conditions", [])
    )


def is_taken(pod: Manifest) -> bool:
    return "deletionTimestamp" in pod["metadata"] and pod["status"]["phase"] == "Running"


@pytest.fixture
def cluster(host: Host) -> Iterator[Cluster]:
    """Its first image could not be pulled, so every pod has been replaced once, custodians too."""
    cluster = Cluster(host)
    cluster.run_until(lambda: len(cluster.pods()) == 16)
    cluster.api.install("--set=image.tag=old")
    cluster.run_until(lambda: sum(map(is_ready, cluster.pods())) == 16)
    yield cluster
    cluster.health.shutdown()


def test_a_rollout_goes_past_a_dead_host_and_takes_no_second_etcd_member(cluster: Cluster) -> None:
    cluster.dead.add(HOSTS[0])
    cluster.api.install("--set=image.tag=new")
    cluster.run_until(lambda: cluster.said("etcd").startswith("wait for http://"))
    cluster.notice(HOSTS[0], alive=False)
    cluster.run_until(lambda: (cluster.running("meta", "new"), cluster.running("node", "new")) == (2, 4))
    cluster.run_until(lambda: cluster.said("etcd") == "wait for pool-etcd-0")
    assert "etcd" not in cluster.stopped and not cluster.done.exists()

    cluster.dead.clear()
    cluster.notice(HOSTS[0], alive=True)
    cluster.run_until(
        lambda: [cluster.running(role, "new") for role in ("etcd", "meta", "node")] == [3, 3, 5]
    )
    cluster.run_until(cluster.done.exists)
    assert cluster.running("custodian", "new") == 5


def test_a_rollout_stops_at_its_first_unready_pod_and_a_rollback_replaces_only_that(cluster: Cluster) -> None:
    def is_stuck(role: str) -> bool:
        new = [pod for pod in cluster.pods() if role_of(pod) == role and tag_of(pod) == "new"]
        return any(cluster.said(role) == f"wait for {pod['metadata']['name']}" for pod in new)

    cluster.failing = {"meta", "node"}  # As while the ledger is away.
    cluster.run_until(lambda: cluster.running("meta", "old") + cluster.running("node", "old") == 0)
    youngest = max(pod["metadata"]["creationTimestamp"] for pod in cluster.pods())
    eventually(lambda: time.strftime("%FT%TZ", time.gmtime()) > youngest)  # Kubernetes counts whole seconds.
    cluster.api.install("--set=image.tag=new")
    cluster.run_until(lambda: is_stuck("meta") and is_stuck("node") and cluster.running("etcd", "new") == 3)
    assert [cluster.stopped.count(role) for role in ("meta", "node", "custodian")] == [1, 1, 0]

    helm("rollback", "pool", kubeconfig=cluster.api.kubeconfig)
    cluster.run_until(lambda: cluster.stopped.count("meta") == cluster.stopped.count("node") == 2)
    cluster.failing = set()
    cluster.run_until(
        lambda: [cluster.running(role, "old") for role in ("etcd", "meta", "node")] == [3, 3, 5]
    )
    assert [cluster.stopped.count(role) for role in ("meta", "node")] == [2, 2]


def test_a_rollout_leaves_the_pods_of_a_minority_of_hosts_alone(cluster: Cluster) -> None:
    for name in HOSTS[:3]:
        cluster.dead.add(name)
        cluster.notice(name, alive=False)
    cluster.api.install("--set=image.tag=new")
    cluster.run_until(lambda: cluster.said("node") == "wait since half of the hosts are down")
    assert not cluster.stopped


def test_a_rollout_deletes_no_pod_whose_host_would_get_no_other(cluster: Cluster) -> None:
    cluster.taint(HOSTS[0], "node.kubernetes.io/unschedulable=:NoSchedule", "spot=:PreferNoSchedule")
    cluster.taint(HOSTS[2], "team=a:NoSchedule")
    cluster.taint(HOSTS[3], "team=b:NoSchedule")
    cluster.taint(HOSTS[4], "team=a:NoSchedule", "maintenance=:NoSchedule")
    tolerations = ["--set-json", 'node.tolerations=[{"key": "team", "value": "a"}]']
    cluster.api.install("--set=image.tag=new", *tolerations)
    cluster.run_until(lambda: all(cluster.said(role).startswith("done, but") for role in ROLES))
    assert cluster.tags("node") == cluster.tags("custodian") == ["new", "new", "new", "old", "old"]
    assert cluster.tags("meta")[:3] == cluster.tags("etcd")[:3] == ["old", "new", "old"]
    cluster.run_until(cluster.done.exists)

    cluster.taint(HOSTS[3])
    cluster.run_until(lambda: cluster.tags("custodian") == ["new", "new", "new", "new", "old"])
    assert cluster.tags("node") == cluster.tags("custodian")


def test_a_rollout_stops_for_a_host_that_is_tainted_just_as_its_node_goes(cluster: Cluster) -> None:
    cluster.api.install("--set=image.tag=new")
    (taken,) = eventually(lambda: [pod for pod in cluster.pods() if role_of(pod) == "node" and is_taken(pod)])
    cluster.taint(host_of(taken), "maintenance=:NoSchedule")
    daemon_set = "apis/apps/v1/namespaces/cache/daemonsets/pool-node"

    def is_seen() -> bool:  # Only a change of the DaemonSet has its controller count again.
        nudge = {"metadata": {"annotations": {"nudge": str(time.monotonic())}}}
        return cluster.api.call(daemon_set, nudge, "PATCH")["status"]["desiredNumberScheduled"] == 4

    eventually(is_seen)
    cluster.run_until(lambda: cluster.said("node").startswith(f"wait for a pod on {host_of(taken)}: take"))
    assert sorted(cluster.tags("node")) == ["-", "old", "old", "old", "old"]
    assert cluster.tags("custodian")[HOSTS.index(host_of(taken))] != "-" and not cluster.done.exists()

    cluster.taint(host_of(taken))
    cluster.run_until(lambda: cluster.running("node", "new") == 5 and cluster.done.exists())


def test_a_rollout_goes_past_a_dead_host_whose_taints_the_nodes_tolerate(cluster: Cluster) -> None:
    cluster.dead.add(HOSTS[4])
    cluster.notice(HOSTS[4], alive=False)
    cluster.api.install("--set=image.tag=new", "--set=node.tolerations[0].operator=Exists")
    cluster.run_until(lambda: cluster.running("custodian", "new") == 4 and cluster.done.exists())
    assert cluster.tags("node") == ["new", "new", "new", "new", "old"]


def test_a_rollout_neither_ends_a_drain_nor_waits_for_it(cluster: Cluster) -> None:
    assert DRAINED in (ROOT / "src/monitor/node_site.cc").read_text()
    cluster.drained.add(HOSTS[3])
    cluster.probes_lag = True
    cluster.api.install("--set=image.tag=new")
    cluster.run_until(lambda: cluster.said("node").startswith("wait for http://"))
    cluster.probes_lag = False
    cluster.run_until(lambda: cluster.running("custodian", "new") == 5 and cluster.done.exists())
    assert cluster.tags("node") == ["new", "new", "new", "old", "new"]

    cluster.api.install("--set=image.tag=old")  # It is now up to date, and still unready.
    cluster.run_until(lambda: cluster.running("custodian", "old") == 5 and cluster.done.exists())
    assert cluster.running("node", "old") == 4


def test_a_rollout_takes_no_node_that_could_not_keep_its_objects(cluster: Cluster) -> None:
    cluster.api.install("--set=image.tag=new", "--set=node.port=7411")
    cluster.run_until(lambda: cluster.said("node").startswith("wait until you drain"))
    assert cluster.tags("node") == ["old"] * 5

    cluster.failing = {"custodian"}
    cluster.run_until(lambda: cluster.running("custodian", "old") + cluster.running("custodian", "new") == 0)
    cluster.run_until(lambda: "custodian" in cluster.stopped)  # One that fails does not wait for the nodes.
    cluster.drained.add(HOSTS[2])
    cluster.run_until(lambda: cluster.said("node") == f"wait for the custodian on {HOSTS[2]}")
    cluster.failing = set()
    cluster.run_until(lambda: cluster.tags("node") == ["old", "old", "new", "old", "old"])
    assert not cluster.done.exists()

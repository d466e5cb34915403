"""As much of Kubernetes as runs without containers: Helm, the API server, and a stand-in for the kubelet."""

import functools
import json
import re
import ssl
import subprocess
import urllib.request
from typing import Any

import yaml

from local_pool import DIRECT, NATIVE_ENVIRONMENT, PATIENCE, ROOT, eventually, free_address
from operations.host import DEPLOY, Host

CHART = DEPLOY / "helm"
TOOLS = ROOT / ".venv/conda-test/bin"
Manifest = dict[str, Any]


def helm(*arguments: object, kubeconfig: object = "/dev/null") -> str:
    environment = NATIVE_ENVIRONMENT | {"KUBECONFIG": str(kubeconfig)}
    result = subprocess.run(
        [TOOLS / "helm", *map(str, arguments)], capture_output=True, text=True, env=environment
    )
    if result.returncode != 0:
        raise RuntimeError(result.stdout + result.stderr)
    return result.stdout


@functools.cache
def rendered(*settings: str) -> dict[str, Manifest]:
    """By kind and name, such as "DaemonSet/pool-node"."""
    text = helm(
        "template", "pool", CHART, "-n", "cache", "--set", ",".join(["existingSecret=own", *settings])
    )
    return {f"{each['kind']}/{each['metadata']['name']}": each for each in yaml.safe_load_all(text) if each}


def pod_spec(role: str, *settings: str) -> Manifest:
    if role == "init":
        (job,) = (each for each in rendered(*settings).values() if each["kind"] == "Job")
        return job["spec"]["template"]["spec"]
    kind = {"node": "DaemonSet", "custodian": "DaemonSet", "rollout": "Deployment"}.get(role, "StatefulSet")
    return rendered(*settings)[f"{kind}/pool-{role}"]["spec"]["template"]["spec"]


class ApiServer:
    """A real one, with no controllers."""

    def __init__(self, host: Host) -> None:
        etcd, address, folder = f"http://{free_address()}", free_address(), host.folder
        self.url, self.kubeconfig = f"https://{address}", folder / "kubeconfig"
        (folder / "tokens").write_text("test,test,1,system:masters\n")
        store = f"""etcd --data-dir={folder}/api --listen-client-urls={etcd} --advertise-client-urls={etcd}
            --listen-peer-urls=http://{free_address()}"""
        server = f"""{TOOLS}/kube-apiserver --etcd-servers={etcd} --token-auth-file={folder}/tokens
            --bind-address=127.0.0.1 --secure-port={address.split(":")[1]} --advertise-address=127.0.0.1
            --endpoint-reconciler-type=none --authorization-mode=RBAC
            --disable-admission-plugins=ServiceAccount,TaintNodesByCondition
            --tls-cert-file={folder}/cert.pem --tls-private-key-file={folder}/key.pem
            --service-account-issuer=test --service-account-key-file={folder}/cert.pem
            --service-account-signing-key-file={folder}/key.pem"""
        for command in store, server:
            host.start(command.split(), {})
        trust = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=folder / "ca.pem"))
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), trust)
        self.kubeconfig.write_text(f"""
            clusters: [{{name: test, cluster: {{server: "{self.url}", certificate-authority: ca.pem}}}}]
            users: [{{name: test, user: {{token: test}}}}]
            contexts: [{{name: test, context: {{cluster: test, user: test, namespace: cache}}}}]
            current-context: test""")
        eventually(lambda: self.call("api/v1/namespaces/default"), despite=(OSError,))

    def call(self, path: str, posted: Manifest | None = None, method: str | None = None) -> Manifest:
        kind = "application/merge-patch+json" if method == "PATCH" else "application/json"
        headers = {"Authorization": "Bearer test", "Content-Type": kind}
        request = urllib.request.Request(
            f"{self.url}/{path}", posted and json.dumps(posted).encode(), headers, method=method
        )
        with self.opener.open(request, timeout=PATIENCE) as answer:
            return json.load(answer)

    def add_host(self, ip: str, name: str = "") -> None:
        status = {
            "addresses": [{"type": "InternalIP", "address": ip}],
            "conditions": [{"type": "Ready", "status": "True"}],
        }
        self.call(
            "api/v1/nodes",
            {"metadata": {"name": name or ip, "labels": {"rangewell/node": "true"}}, "status": status},
        )

    def install(self, *flags: str) -> str:
        """Installs or upgrades the chart, as `pool` in the namespace `cache`."""
        return helm("upgrade", "-i", "--create-namespace", "pool", CHART, *flags, kubeconfig=self.kubeconfig)


class Pod:
    """Does to a role's container what the kubelet would, with free ports in the place of its own.

    `settings` replace the chart's RANGEWELL_ variables. Pods reach each other by their names in the chart.
    """

    def __init__(
        self, host: Host, role: str, settings: dict[str, str], ordinal: int = 0, **variables: str
    ) -> None:
        self.host = host
        self.name = f"pool-{role}-{len(host.processes) if role == 'node' else ordinal}"
        (self.container,) = pod_spec(role)["containers"]
        self.variables = variables
        self.addresses = {
            port["name"]: self.expand(f"{self.name}:{port['containerPort']}")
            for port in self.container.get("ports", [])
        }
        for source in self.container.get("envFrom", []):
            self.variables |= rendered()[f"ConfigMap/{source['configMapRef']['name']}"]["data"]
        for variable in self.container.get("env", []):  # The pod's name stands for its IP address too.
            self.variables[variable["name"]] = self.expand(variable.get("value", self.name))
        for name, value in settings.items():
            if f"RANGEWELL_{name.upper()}" in self.variables:
                self.variables[f"RANGEWELL_{name.upper()}"] = value
        (host.folder / self.name).mkdir(exist_ok=True)
        self.start()

    def start(self) -> None:
        self.process = self.host.start(
            ["rangewell", *map(self.expand, self.container["args"])], self.variables
        )

    def expand(self, text: str) -> str:
        text = re.sub(r"\$\((\w+)\)", lambda match: self.variables[match[1]], text)
        text = re.sub("/run/etcd-guard|/var/lib/etcd", str(self.host.folder / self.name), text)
        address = r"((pool-[a-z]+)-\d+)(?:\.\2\.cache\.svc\.cluster\.local)?(:\d+)"
        return re.sub(address, lambda match: self.host.moved[match[1] + match[3]], text)

    def await_probes(self) -> None:
        for probe in ["readinessProbe"] if "etcd" in self.name else ["livenessProbe", "readinessProbe"]:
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

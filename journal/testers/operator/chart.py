"""The chart on a real API server with real controllers, and the real command of its rollout pod.

The kubelet is a stand-in. It gives each node the port and the disk size of its pod, and runs the pod's own hook before SIGTERM.
The meta servers run outside the chart, and the pods of etcd and of the meta servers have no processes.
"""

import threading
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

from lab import *

sys.path.insert(0, "tests")
from operations.host import Host
from operations.kubernetes import TOOLS, ApiServer, pod_spec

PODS = "api/v1/namespaces/cache/pods"


class Healthy(BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.end_headers()

    def log_message(self, *_):
        pass


class Cluster:
    def __init__(self, lab, nodes, *values, **node_options):
        self.lab, self.values, self.hooks, self.first_seen, self.custodian_delay = lab, values, {}, {}, 0
        self.secret, token = f"{lab.dir}/secret", f"{lab.dir}/token"
        lab.must("secret", "-o", self.secret)
        lab.must("token", "*", "--allow", "admin", "--secret-file", self.secret, "-o", token)
        ENV["RANGEWELL_TOKEN_FILE"] = os.environ["RANGEWELL_TOKEN_FILE"] = token
        secret = ["--secret-file", self.secret]
        lab.pool(2, nodes, secret, secret, ["--shards", 16], custodian=True, **node_options)
        self.hosts = {f"host{i}": node for i, node in enumerate(lab.nodes)}

        (folder := Path(lab.dir) / "kubernetes").mkdir()
        self.done, machine = folder / "done", Host(folder)
        lab.cleanups += [machine.stop, lambda: [os.killpg(hook.pid, signal.SIGKILL) for hook in self.hooks.values() if hook.poll() is None]]
        run = machine.start
        machine.start = lambda command, variables, **more: run(command, variables, **({"stderr": subprocess.DEVNULL} | more))
        self.api = api = ApiServer(machine)
        for name in self.hosts:
            api.add_host("127.0.0.1", name)
        controllers = f"{TOOLS}/kube-controller-manager --kubeconfig={api.kubeconfig} --controllers=daemonset,statefulset"
        machine.start([*controllers.split(), "--leader-elect=false", "--secure-port=0"], {})
        threading.Thread(target=HTTPServer((f"{lab.net}.99", 2381), Healthy).serve_forever, daemon=True).start()
        self.helm()
        wait(lambda: sum("podIP" in pod["status"] for pod in self.kubelet()) == 6 + 2 * nodes, "the pods", 120)

        spec = pod_spec("rollout")
        account = f"api/v1/namespaces/cache/serviceaccounts/{spec['serviceAccountName']}/token"
        (folder / "token").write_text(api.call(account, {"spec": {}})["status"]["token"])
        (folder / "ca.crt").symlink_to("ca.pem")
        variables = {each["name"]: each["value"] for each in spec["containers"][0]["env"]}
        variables |= {"ACCOUNT": str(folder), "DONE": str(self.done), "KUBERNETES_SERVICE_HOST": "127.0.0.1"}
        variables["KUBERNETES_SERVICE_PORT"] = api.url.split(":")[2]
        self.log = f"{lab.dir}/rollout.log"
        machine.start(spec["containers"][0]["command"], variables, stdout=open(self.log, "w"))
        if not self.run(60, self.done.exists):
            raise NotReached("the rollout pod is not ready")

    def helm(self, *values):
        self.api.install(*(f"--set={value}" for value in [*self.values, *values]))

    def upgrade(self, *values):
        say("helm upgrade", *values)
        self.helm(*values)
        if not self.run(30, lambda: not self.done.exists()):
            raise NotReached("no rollout began")

    def run(self, limit, condition):
        until = time.monotonic() + limit
        while not (met := condition()) and time.monotonic() < until:
            self.kubelet()
            time.sleep(0.3)
        return met

    def last_word(self, role):
        return [line for line in open(self.log).read().splitlines() if line.startswith(role)][-1]

    def start_hook(self, container, node):
        command = [word.replace("/etc/rangewell/secret", self.secret) for word in container["lifecycle"]["preStop"]["exec"]["command"]]
        variables = {"RANGEWELL_CUSTODIAN": node.custodian.argv[-1], "RANGEWELL_LISTEN": node.listen, "RANGEWELL_HTTP": node.http}
        variables |= {"RANGEWELL_POOL": self.lab.address, "NODE_PID": str(node.child.pid), "PATH": f"{os.path.dirname(PROGRAM)}:{ENV['PATH']}"}
        log = open(f"{self.lab.dir}/{node.name}-hook.log", "a")
        return subprocess.Popen(command, env=variables, stdout=log, stderr=log, start_new_session=True)

    def kubelet(self):
        pods = self.api.call(PODS)["items"]
        for pod in pods:
            name, role = pod["metadata"]["name"], pod["metadata"]["labels"]["app.kubernetes.io/component"]
            container, uid = pod["spec"]["containers"][0], pod["metadata"]["uid"]
            age = time.monotonic() - self.first_seen.setdefault(uid, time.monotonic())
            if role in ("etcd", "meta"):
                host, process = f"host{name[-1]}", None
            else:
                terms = pod["spec"]["affinity"]["nodeAffinity"]["requiredDuringSchedulingIgnoredDuringExecution"]
                host = terms["nodeSelectorTerms"][0]["matchFields"][0]["values"][0]
                process = self.hosts[host] if role == "node" else self.hosts[host].custodian
            if "nodeName" not in pod["spec"]:
                self.api.call(f"{PODS}/{name}/binding", {"metadata": {"name": name}, "target": {"name": host}})
            elif "deletionTimestamp" in pod["metadata"]:
                if role == "node" and uid not in self.hooks:
                    self.hooks[uid] = self.start_hook(container, process)
                if role == "node" and self.hooks[uid].poll() is None:
                    continue
                if process:
                    say(f"the {role} on {host} is stopped")
                    process.stop()
                self.api.call(f"{PODS}/{name}?gracePeriodSeconds=0", method="DELETE")
            elif role != "custodian" or process.running() or age >= self.custodian_delay:
                if role == "node" and not process.running():
                    process.listen = f"{process.listen.split(':')[0]}:{container['ports'][0]['containerPort']}"
                    process.set("--listen", process.listen)
                    for flag, _, value in (word.partition("=") for word in container["args"]):
                        if flag == "--disk-size":
                            process.set(flag, value)
                if process and not process.running():
                    process.start()
                ready = str(role != "node" or get(process.http, "/readyz")[0] == 200)
                if pod["status"].get("conditions", [{}])[0].get("status") != ready or "podIP" not in pod["status"]:
                    status = {"phase": "Running", "podIP": f"{self.lab.net}.99", "conditions": [{"type": "Ready", "status": ready}]}
                    self.api.call(f"{PODS}/{name}/status", {"status": status}, "PATCH")
        return pods

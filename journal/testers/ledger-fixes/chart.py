"""The chart on a real API server, with real controllers, a Deployment's too, and the real command of each rollout pod.

The kubelet is a stand-in. It runs real nodes, custodians and meta servers, and each node's own hook before SIGTERM. The image's tag
chooses the program: "released" is OLD_RANGEWELL, and "broken" exits at once. The ledger is a file, and etcd's pods have no processes.
"""

import threading
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

from lab import *

sys.path.insert(0, "tests")
from operations.host import Host
from operations.kubernetes import CHART, TOOLS, ApiServer, helm

PODS = "api/v1/namespaces/cache/pods"


class Healthy(BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.end_headers()

    def log_message(self, *_):
        pass


def role_of(pod):
    return pod["metadata"]["labels"]["app.kubernetes.io/component"]


def tag_of(pod):
    return pod["spec"]["containers"][0]["image"].split(":")[1]


def chart_of(lab, commit):
    os.mkdir(folder := f"{lab.dir}/{commit}")
    subprocess.run(["tar", "-xC", folder], input=subprocess.check_output(["git", "archive", commit, "deploy/helm"]), check=True)
    return f"{folder}/deploy/helm"


class Cluster:
    def __init__(self, lab, nodes, *values, chart=CHART, released=False, unlabelled=0, **node_options):
        self.lab, self.values, self.hooks, self.rollouts, self.termed, self.owner = lab, values, {}, {}, set(), {}
        self.secret, token = f"{lab.dir}/secret", f"{lab.dir}/token"
        lab.must("secret", "-o", self.secret)
        lab.must("token", "*", "--allow", "admin", "--secret-file", self.secret, "-o", token)
        ENV["RANGEWELL_TOKEN_FILE"] = os.environ["RANGEWELL_TOKEN_FILE"] = token
        secret = ["--secret-file", self.secret]
        lab.program = OLD if released else PROGRAM
        lab.pool(3, nodes, secret, secret, ["--shards", 16], custodian=True, **node_options)
        for _ in range(unlabelled):
            lab.node(*secret, custodian=True, **node_options).custodian.stop()
        self.hosts = {f"host{i}": node for i, node in enumerate(lab.nodes)}

        (folder := Path(lab.dir) / "kubernetes").mkdir()
        self.folder, self.machine = folder, Host(folder)
        lab.cleanups += [self.machine.stop, lambda: [os.killpg(hook.pid, signal.SIGKILL) for hook in self.hooks.values() if hook.poll() is None]]
        run = self.machine.start
        self.machine.start = lambda command, variables, **more: run(command, variables, **({"stderr": subprocess.DEVNULL} | more))
        self.api = api = ApiServer(self.machine)
        for name in list(self.hosts)[:nodes]:
            api.add_host("127.0.0.1", name)
        controllers = f"{TOOLS}/kube-controller-manager --kubeconfig={api.kubeconfig} --controllers=daemonset,statefulset,deployment,replicaset"
        self.machine.start([*controllers.split(), "--leader-elect=false", "--secure-port=0"], {})
        threading.Thread(target=HTTPServer((f"{lab.net}.99", 2381), Healthy).serve_forever, daemon=True).start()
        self.helm(f"image.tag={'released' if released else 'first'}", chart=chart)
        if not self.run(120, self.done):
            raise NotReached("the rollout pod is not ready")

    def helm(self, *values, chart=CHART):
        say("helm upgrade", *values)
        helm("upgrade", "-i", "--create-namespace", "pool", chart, *(f"--set={value}" for value in [*self.values, *values]), kubeconfig=self.api.kubeconfig)

    def done(self):
        """As `kubectl rollout status deployment` has it."""
        deployment = self.api.call("apis/apps/v1/namespaces/cache/deployments/pool-rollout")
        status = deployment["status"]
        counts = [status.get(each) for each in ("replicas", "updatedReplicas", "availableReplicas")]
        return status.get("observedGeneration") == deployment["metadata"]["generation"] and counts == [1, 1, 1]

    def taint(self, host, *keys):
        self.api.call(f"api/v1/nodes/{host}", {"spec": {"taints": [{"key": key, "effect": "NoSchedule"} for key in keys]}}, "PATCH")

    def run(self, limit, condition=lambda: False):
        until = time.monotonic() + limit
        while not (met := condition()) and time.monotonic() < until:
            try:
                self.kubelet()
            except urllib.error.HTTPError as error:
                if error.code not in (404, 409):
                    raise
            time.sleep(0.3)
        return met

    def last_words(self):
        """Of the newest rollout pod."""
        return dict(line.split(": ", 1) for line in open(list(self.rollouts.values())[-1].log).read().splitlines())

    def show_logs(self):
        for rollout in self.rollouts.values():
            say(f"the rollout pod of {rollout.tag}:\n" + "".join(f"           | {line}" for line in open(rollout.log)))

    def start_hook(self, pod, node):
        command = [word.replace("/etc/rangewell/secret", self.secret) for word in pod["spec"]["containers"][0]["lifecycle"]["preStop"]["exec"]["command"]]
        variables = {"RANGEWELL_CUSTODIAN": node.custodian.argv[-1], "RANGEWELL_LISTEN": node.listen, "RANGEWELL_HTTP": node.http}
        variables |= {"RANGEWELL_POOL": self.lab.address, "NODE_PID": str(node.child.pid), "PATH": f"{os.path.dirname(node.argv[0])}:{ENV['PATH']}"}
        log = open(f"{self.lab.dir}/{node.name}-hook.log", "a")
        return subprocess.Popen(command, env=variables, stdout=log, stderr=log, start_new_session=True)

    def start_rollout(self, pod):
        name, spec = pod["metadata"]["name"], pod["spec"]
        account = f"api/v1/namespaces/cache/serviceaccounts/{spec['serviceAccountName']}/token"
        (folder := self.folder / name).mkdir()
        (folder / "token").write_text(self.api.call(account, {"spec": {}})["status"]["token"])
        (folder / "ca.crt").symlink_to("../ca.pem")
        variables = {each["name"]: each["value"] for each in spec["containers"][0]["env"]}
        variables |= {"ACCOUNT": str(folder), "DONE": str(folder / "done"), "KUBERNETES_SERVICE_HOST": "127.0.0.1"}
        variables["KUBERNETES_SERVICE_PORT"] = self.api.url.split(":")[2]
        log = f"{self.lab.dir}/{name}.log"
        rollout = self.rollouts[name] = self.machine.start(spec["containers"][0]["command"], variables, stdout=open(log, "w"))
        rollout.log, rollout.tag = log, tag_of(pod)

    def is_ready(self, pod, process):
        """A probe must fail three times, 2 s apart, as the chart's do."""
        if not process.running() or not process.http:
            return process.running()
        try:
            OPENER.open(f"http://{process.http}/readyz", timeout=0.5)
            process.answered = pod["metadata"]["uid"], time.monotonic()
        except OSError:
            pass
        uid, at = getattr(process, "answered", (None, 0))
        return uid == pod["metadata"]["uid"] and time.monotonic() < at + 5

    def kubelet(self):
        for pod in self.api.call(PODS)["items"]:
            name, role, uid, ip = pod["metadata"]["name"], role_of(pod), pod["metadata"]["uid"], f"{self.lab.net}.99"
            if role in ("node", "custodian"):
                terms = pod["spec"]["affinity"]["nodeAffinity"]["requiredDuringSchedulingIgnoredDuringExecution"]
                host = terms["nodeSelectorTerms"][0]["matchFields"][0]["values"][0]
                process, ip = self.hosts[host] if role == "node" else self.hosts[host].custodian, self.hosts[host].listen.split(":")[0]
            else:
                host = "host0" if role == "rollout" else f"host{name[-1]}"
                process = self.lab.metas[int(name[-1])] if role == "meta" else None
            if "nodeName" not in pod["spec"]:
                self.api.call(f"{PODS}/{name}/binding", {"metadata": {"name": name}, "target": {"name": host}})
            elif "deletionTimestamp" in pod["metadata"]:
                if role == "rollout" and name in self.rollouts:
                    self.rollouts[name].kill()
                if process and process.running():
                    if role == "node" and uid not in self.hooks:
                        self.hooks[uid] = self.start_hook(pod, process)
                    if uid not in self.termed and (role != "node" or self.hooks[uid].poll() is not None):
                        say(f"the {role} on {host} is stopped")
                        self.termed.add(uid)
                        process.send(signal.SIGTERM)
                    continue
                self.api.call(f"{PODS}/{name}?gracePeriodSeconds=0", method="DELETE")
            else:
                broken = tag_of(pod) == "broken" and role != "etcd"
                if role == "rollout" and name not in self.rollouts:
                    self.start_rollout(pod)
                if process and not process.running() and not broken:
                    process.argv[0] = OLD if tag_of(pod) == "released" else PROGRAM
                    if role == "node":
                        container = pod["spec"]["containers"][0]
                        process.listen = f"{ip}:{container['ports'][0]['containerPort']}"
                        process.set("--listen", process.listen)
                        for flag, _, value in (word.partition("=") for word in container["args"]):
                            if flag == "--disk-size":
                                process.set(flag, value)
                    process.start()
                ready = (self.folder / name / "done").exists() if role == "rollout" else not process or self.is_ready(pod, process)
                if pod["status"].get("conditions", [{}])[0].get("status") != str(ready) or "podIP" not in pod["status"]:
                    status = {"phase": "Running", "podIP": ip, "conditions": [{"type": "Ready", "status": str(ready)}]}
                    if broken and process:
                        container = {"name": role, "image": "", "imageID": "", "ready": False, "restartCount": 5}
                        status["containerStatuses"] = [container | {"state": {"waiting": {"reason": "CrashLoopBackOff"}}}]
                    self.api.call(f"{PODS}/{name}/status", {"status": status}, "PATCH")

"""What these scripts share. They use the lab of ../record, so they need root, `nft` and `etcd`. Run them from the project's root."""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(1, str(Path(__file__).resolve().parent.parent / "record"))

import lab as record_lab
import rangewell
from lab import PROGRAM, ROUTER, now, sh, until

CONTROL = "--control" in sys.argv
BEGAN = now()


def has(word):
    return f"--{word}" in sys.argv


def say(*words):
    print(f"{now() - BEGAN:6.1f}", *words, flush=True)


def need(condition, why):
    if not condition:
        say("did not reach its case:", why)
        sys.exit(2)


def finish(harm, words):
    say("HARM:" if harm else "no harm:", words)
    sys.exit(int(bool(harm)))


def fail_as_unreached(*error):
    sys.__excepthook__(*error)
    os._exit(2)


sys.excepthook = fail_as_unreached


def outcome(call, *args, **options):
    try:
        return call(*args, **options)
    except rangewell.Error as error:
        return error


class Lab(record_lab.Lab):
    def __init__(self, **options):
        super().__init__(tempfile.mkdtemp(prefix=Path(sys.argv[0]).stem + "-"), **options)
        self.aside = {}
        say("logs:", self.folder)

    def __exit__(self, *_):
        for processes in self.aside.values():
            for each in filter(None, processes):
                each.kill()
                each.wait()
        super().__exit__()

    def replace(self, name):
        """Unplugs the node's host, which runs on, and starts a node without drives on a new host with its address."""
        self.aside[name] = self.holders[name], self.procs.pop(name), self.procs.pop(f"custodian-{name}", None)
        sh("ip", "link", "delete", name)
        self.boot(name)
        self.start(name, drives=[])

    def bring_back(self, name):
        self.power_off(name)
        self.holders[name], self.procs[name], custodian = self.aside.pop(name)
        if custodian:
            self.procs[f"custodian-{name}"] = custodian
        ip = self.ip[name]
        sh("ip", "-batch", "-", text=f"link add {name} type veth peer name eth0 netns {self.holders[name].pid}\n"
           f"link set {name} up\nroute add {ip}/32 dev {name}\n")
        sh(*self.enter(name), "ip", "-batch", "-", text="link set eth0 up\n"
           f"address add {ip} peer {ROUTER} dev eth0\nroute add default via {ROUTER}\n")

    def crowd(self, pool, runs=600, ports=30):
        """Crashes small nodes until over 512 runs are absent, so that succeeded runs lapse at once and not in ten minutes."""
        def start(i):
            return self.popen("crowd", "out1", [PROGRAM, "node", f"--listen={self.ip['out1']}:{8000 + i}", f"--pool-id={self.id}",
                                                "--insecure", f"--pool={self.address}", "--memory=16MiB", "--overcommit", "--threads=1"])
        for first in range(0, runs, ports):  # Each has an address of its own, so they stay absent.
            some = [start(i) for i in range(first, first + ports)]
            last = f"{self.ip['out1']}:{8000 + first + ports - 1}"
            until(lambda: any(node["address"] == last for node in pool.status(10)["nodes"]), 10)
            time.sleep(1.2)
            for each in some:
                each.kill()
                each.wait()

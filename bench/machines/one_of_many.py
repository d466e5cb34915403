#!/usr/bin/env python3
"""One machine's part in a run of `kestrel` on a new pool, with or without the faults of faults_on_one.sh.

Give every machine the same arguments, apart from its address. Each acts by its own clock, so that no
fault waits for a command to arrive. The faults need root, `nft` and `ss`.
"""

import argparse
import json
import os
import subprocess
import time
import urllib.request
from pathlib import Path

ETCD_MEMBERS = 3
PORTS = (2379, 2380, 7400, 7410, 7420)  # etcd's, a meta server's, a node's and the echoes'.
# Seconds from the start of the load.
SERVERS_START, NODES_START, GENERATORS_START = -90, -82, -68
HOST_DIES, CUT, HEAL, SERVER_DIES, END = 20, 30, 50, 70, 105


class Machine:
    def __init__(self, address: str, start: int) -> None:
        self.address = address
        self.start = start
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def wait_until(self, second: float) -> None:
        time.sleep(max(0, self.start + second - time.time()))

    def launch(self, name: str, *command: object) -> None:
        with Path(f"{name}.log").open("w") as log:
            self.processes[name] = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log)

    def watch(self, peers: list[str]) -> None:
        self.launch("watch", "watch.py", "--every", 2, self.address, *peers)

    def kill(self, *names: str) -> None:
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes[name].wait()

    def note(self, action: str, target: str) -> None:
        line = {"t": round(time.time() - self.start, 3), "op": "fault", "action": action, "target": target}
        with Path("faults.jsonl").open("a") as faults:
            print(json.dumps(line), file=faults)


def drop(incoming: list[str], outgoing: list[str]) -> None:
    """From now on, the pool's packets from and to just these addresses are lost in silence."""
    rules = ["add table ip faults", "delete table ip faults"]
    for hook, field, addresses in (("input", "saddr", incoming), ("output", "daddr", outgoing)):
        if addresses:
            chain = f"ip faults {hook}"
            rules += ["add table ip faults", f"add chain {chain} {{ type filter hook {hook} priority 0; }}"]
            match = f"ip {field} {{ {','.join(addresses)} }} meta l4proto {{ tcp, udp }}"
            ports = ",".join(map(str, PORTS))
            rules += [f"add rule {chain} {match} th {end} {{ {ports} }} drop" for end in ("sport", "dport")]
    subprocess.run(["nft", "-f", "-"], input="\n".join(rules), text=True, check=True)


def forget_connections() -> None:
    ours = " or ".join(f"{end} = :{port}" for end in ("sport", "dport") for port in PORTS)
    subprocess.run(["ss", "--kill", "--tcp", ours], stdout=subprocess.DEVNULL, check=True)


def leads_etcd(address: str) -> bool:
    with urllib.request.urlopen(f"http://{address}:2379/metrics", timeout=5) as metrics:
        return b"\netcd_server_is_leader 1" in metrics.read()


def cut_off(hosts: list[str]) -> list[str]:
    return hosts[-round(len(hosts) / 10) :]


def be_server(machine: Machine, servers: list[str], hosts: list[str], faults: bool) -> None:
    number, members = servers.index(machine.address), ",".join(servers[:ETCD_MEMBERS])
    machine.wait_until(SERVERS_START)
    if number < ETCD_MEMBERS:
        machine.launch("etcd", "start.sh", "etcd", machine.address, members, "--data-dir", "etcd-data")
    machine.launch("meta", "start.sh", "meta", machine.address, members)
    if number == 0:
        machine.launch("init", "start.sh", "init", machine.address, members)
    machine.watch(hosts)
    if not faults:
        return
    machine.wait_until(CUT)
    drop(cut_off(hosts), [])
    machine.wait_until(HEAL)
    drop([], [])
    machine.wait_until(SERVER_DIES - 1)
    if number < ETCD_MEMBERS and leads_etcd(machine.address):
        machine.wait_until(SERVER_DIES)
        machine.note("kill", f"meta:{number}")
        machine.note("kill", f"etcd:{number}")
        drop(servers + hosts, servers + hosts)
        machine.kill("meta", "etcd")
        forget_connections()
        drop([], [])  # The machine is back with nothing running, so a peer that sends gets a reset.


def be_host(machine: Machine, servers: list[str], hosts: list[str], faults: bool) -> None:
    number, count = hosts.index(machine.address), len(hosts)
    machine.wait_until(NODES_START + 10 * number / count)
    flags = "--memory 100000000 --threads 1 --replica-log replicas.log"
    machine.launch("node", "start.sh", "node", machine.address, ",".join(servers), *flags.split())
    machine.watch(hosts[number + 1 :] + servers + hosts[:number])
    machine.wait_until(GENERATORS_START)
    load = (
        f"kestrel --hosts {count} --rate {count * 250 // 3} --node-bytes 100000000 --seed 1 --warm-up 10"
        f" --seconds 80 --pool {','.join(f'{server}:7400' for server in servers)} --share {number}/{count}"
        f" --start-at {machine.start} --set-up-seconds 20 --record share.jsonl"
    )
    machine.launch("generator", "rangewell-bench", *load.split())
    if not faults:
        return
    if number == count // 2:
        machine.wait_until(HOST_DIES)
        machine.note("kill", f"node:{number}")
        drop(servers + hosts, servers + hosts)
        machine.kill("node", "generator")
        Path("share.jsonl").unlink(missing_ok=True)
        return
    tenth = cut_off(hosts)
    is_cut = machine.address in tenth
    machine.wait_until(CUT)
    if is_cut:
        machine.note("cut", f"node:{number}")
    drop([peer for peer in servers + hosts if (peer in tenth) != is_cut], [])
    machine.wait_until(HEAL)
    drop([], [])
    if is_cut:
        machine.note("heal", f"node:{number}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("address", help="this machine's")
    parser.add_argument("folder", type=Path, help="a new one, for the logs and records")
    parser.add_argument("--servers", nargs="+", required=True, help="the first three also run etcd")
    parser.add_argument("--hosts", nargs="+", required=True, help="ten or more")
    parser.add_argument("--start-at", type=int, required=True, help="a Unix time, at least 90 s ahead")
    parser.add_argument("--faults", action="store_true")
    args = parser.parse_args()
    if time.time() > args.start_at + SERVERS_START:
        parser.error(f"--start-at must be at least {-SERVERS_START} s ahead")

    args.folder.mkdir(parents=True)
    os.chdir(args.folder)
    machine = Machine(args.address, args.start_at)
    try:
        be = be_server if args.address in args.servers else be_host
        be(machine, args.servers, args.hosts, args.faults)
        machine.wait_until(END)
        if "generator" in machine.processes:
            machine.processes["generator"].wait(30)
    finally:
        machine.kill(*machine.processes)
        if args.faults:
            drop([], [])


if __name__ == "__main__":
    main()

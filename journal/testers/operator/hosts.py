"""Hosts that are network namespaces behind a router, inside a namespace of the script's own. It needs root and nft."""

from lab import *

if "OPERATOR_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "--net", sys.executable, "-B", *sys.argv], os.environ | {"OPERATOR_NAMESPACE": "1"})

SERVERS, NODES, OPERATOR = [1, 2, 3], [10, 11, 12, 13, 14], 99


def shell(text, *before):
    subprocess.run([*before, "sh", "-ec", text], check=True)


class Hosts(Lab):
    def __init__(self):
        super().__init__()
        self.net, self.holders = "10.77.0", {}
        shell("ip link set lo up; ip addr add 10.77.0.254/32 dev lo; echo 1 > /proc/sys/net/ipv4/ip_forward")
        shell("nft add table ip cuts; nft add chain ip cuts drops '{ type filter hook forward priority 0; }'")
        for host in SERVERS + NODES + [OPERATOR]:
            holder = self.holders[host] = Process(self, f"host{host}", ["unshare", "--net", "sleep", "3600"]).start()
            wait(lambda: os.readlink(f"/proc/{holder.child.pid}/ns/net") != os.readlink("/proc/self/ns/net"), "a namespace")
            shell(f"""ip link add name host{host} type veth peer name eth0 netns {holder.child.pid}; ip link set dev host{host} up
                ip addr add 10.77.0.254/32 dev host{host}; ip route add {self.net}.{host}/32 dev host{host}""")
            inside = f"""ip link set lo up; ip link set eth0 up; ip addr add {self.net}.{host}/32 dev eth0
                ip route add 10.77.0.254/32 dev eth0; ip route add default via 10.77.0.254"""
            shell(inside, *self.at(host))

    def at(self, host):
        return ["nsenter", f"--net=/proc/{self.holders[host].child.pid}/ns/net"]

    def enter(self, process):
        if process is None:
            return self.at(OPERATOR)
        if process.name.startswith("host"):
            return []
        return self.at(int((process.listen or process.argv[-1]).split(":")[0].split(".")[3]))

    def cut(self, pairs):
        rules = [f"add rule ip cuts drops ip saddr {self.net}.{a} ip daddr {self.net}.{b} drop" for a, b in pairs]
        subprocess.run(["nft", "-f", "-"], input="\n".join(["flush chain ip cuts drops", *rules, ""]), text=True, check=True)

    def start_etcd(self):
        """On the meta servers' hosts."""
        members = self.etcd()
        for i, member in enumerate(members):
            for j in range(3):
                member.argv = [word.replace(f"{self.net}.{50 + j}", f"{self.net}.{1 + j}") for word in member.argv]
            member.listen = member.http = f"{self.net}.{1 + i}:2379"
        self.ledger = "etcd:" + ",".join(member.listen for member in members)
        start(members)
        return members

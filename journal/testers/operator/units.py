"""The systemd recipe, by the manual, on three hosts that each run etcd, a meta server and a node under a systemd of their own.

Each systemd is process 1 of its own namespaces, in a new cgroup, with a root of its own, and sees no unit but the recipe's and
Debian's etcd.service. It needs root and a cgroup2 mount. --control leaves the faults out.
"""

from hosts import *

TARGETS = "sysinit basic multi-user network network-online shutdown local-fs".split()
BOOT = """
mount --make-rprivate /
mount -t tmpfs -o mode=755 none "$1/run"; cd "$1/run"
mkdir -p usr etc dev/shm dev/pts proc sys run tmp mnt home root var/lib var/tmp var/log old; chmod 1777 tmp var/tmp
cp -a /bin /sbin /lib /lib64 .
mount -t tmpfs -o mode=755 none dev; mkdir dev/shm dev/pts
for name in null zero random urandom full tty ptmx; do cp -a /dev/$name dev/; done
touch dev/console ../lib/console.log; mount --bind ../lib/console.log dev/console
mount --bind -o ro /usr usr; mount --bind ../bin usr/local/bin; mount --bind ../lib var/lib; mount --bind ../mnt mnt
mount -t overlay none -o lowerdir=/etc,upperdir=../etc,workdir=../work etc
mount -t proc none proc; mount --bind -o ro proc/sys proc/sys
mount -t sysfs -o ro none sys; mount -t cgroup2 none sys/fs/cgroup
mount -t tmpfs -o mode=755 none run
pivot_root . old; cd /; umount -l /old
exec env -i container=other SYSTEMD_UNIT_PATH=/etc/units SYSTEMD_GENERATOR_PATH=/none SYSTEMD_ENVIRONMENT_GENERATOR_PATH=/none \
  "$(command -v setpriv)" --bounding-set=-sys_time,-sys_module,-sys_boot,-sys_rawio /lib/systemd/systemd --unit=multi-user.target --log-target=console
"""


def write(path, text):
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(path, "a") as file:
        file.write(text)


class Machine:
    def __init__(self, lab, number):
        self.lab, self.number, self.ip, self.dir = lab, number, f"{lab.net}.{number}", f"{lab.dir}/machine{number}"
        for folder in "run etc work lib/etcd bin mnt/nvme0/rangewell mnt/nvme1/rangewell".split():
            os.makedirs(f"{self.dir}/{folder}")
        shutil.copy(PROGRAM, f"{self.dir}/bin")
        etc, units = f"{self.dir}/etc", f"{self.dir}/etc/units"
        write(f"{etc}/passwd", open("/etc/passwd").read() + "rangewell:x:977:977::/:/bin/false\n")
        write(f"{etc}/group", open("/etc/group").read() + "rangewell:x:977:\n")
        write(f"{etc}/machine-id", f"{number:032x}\n")
        for target in TARGETS:
            write(f"{units}/{target}.target", "[Unit]\nDefaultDependencies=no\n")
        shutil.copy("/lib/systemd/system/etcd.service", units)
        write(f"{units}/etcd.service.d/guard.conf", open("deploy/etcd/guard.conf").read())
        write(f"{units}/rangewell-node.service.d/disk.conf", open("deploy/systemd/disk.conf").read().replace("2TB", "64MiB").replace("DAY=1", "DAY=9999"))
        for unit in "rangewell-node", "rangewell-meta", "rangewell-custodian", "etcd":
            if unit != "etcd":
                shutil.copy(f"deploy/systemd/{unit}.service", units)
            write(f"{units}/{unit}.service.d/log.conf", f"[Service]\nStandardOutput=append:/var/lib/{unit}.log\nStandardError=inherit\n")
        here = lambda text: text.replace("10.0.0.1:2379,", "FIRST:2379,").replace("10.0.0.1:7400,", "FIRST:7400,").replace("=https://10.0.0.1:2380,", "=https://FIRST:2380,")
        local = lambda path: here(open(path).read()).replace("10.0.0.1:", f"{self.ip}:").replace("10.0.1.1:", f"{self.ip}:").replace("FIRST", "10.0.0.1").replace("10.0.0.", "10.77.0.")
        write(f"{etc}/default/etcd", local("deploy/etcd/etcd.env").replace("NAME=etcd-1", f"NAME=etcd-{number}"))
        write(f"{etc}/rangewell/meta.conf", local("deploy/systemd/meta.conf") + f"domain = host{number}\n")
        write(f"{etc}/rangewell/node.conf", local("deploy/systemd/node.conf").replace("200GB", "32MiB") + f"domain = host{number}\n")
        shell(f"""cd {self.dir}; chown 977 mnt/*/rangewell; chown etcd lib/etcd
            install -D -o etcd -m 400 -t etc/etcd ../ca.pem ../cert.pem ../key.pem""")
        root = next(line.split()[1] for line in open("/proc/mounts") if line.split()[2] == "cgroup2")
        self.cgroup = f"{root}/{os.path.basename(lab.dir)}-{number}"
        lab.cleanups.append(self.cut_power)
        self.child = None

    def boot(self):
        os.mkdir(self.cgroup)
        isolate = ["unshare", "--mount", "--pid", "--ipc", "--uts", "--cgroup", "--fork", "--kill-child", "sh", "-ec", BOOT, "sh", self.dir]
        join = ["sh", "-c", f'echo $$ > {self.cgroup}/cgroup.procs; exec "$@"', "sh"]
        log = open(f"{self.lab.dir}/boot{self.number}.log", "a")
        self.child = subprocess.Popen(join + self.lab.at(self.number) + isolate, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self.pid = wait(lambda: open(f"/proc/{self.child.pid}/task/{self.child.pid}/children").read().strip(), "systemd")
        wait(lambda: os.path.exists(f"/proc/{self.pid}/root/run/systemd/private") and open(f"/proc/{self.pid}/comm").read() == "systemd\n", "systemd", 20)

    def run(self, text, timeout=120):
        done = subprocess.run(["nsenter", "-t", self.pid, "-r", "-w", "-m", "-p", "-n", "-C", "sh", "-c", text], capture_output=True, text=True, timeout=timeout)
        return (done.stdout + done.stderr).strip()

    def cut_power(self):
        if self.child:
            self.child.kill()
            self.child.wait()
            self.child = None
            wait(lambda: "populated 0" in open(f"{self.cgroup}/cgroup.events").read(), "the host's processes to end")
            for folder, _, _ in os.walk(self.cgroup, topdown=False):
                os.rmdir(folder)
            shell(f"cd {self.dir}; for log in lib/*.log; do cp $log ../host{self.number}-$(basename $log) || true; done")

    def enable(self, *units):
        folder = "/etc/units/multi-user.target.wants"
        self.run(f"mkdir -p {folder}; cd {folder}; " + "".join(f"ln -s ../{unit}.service; " for unit in units) + "systemctl daemon-reload")
        self.run("systemctl start --no-block " + " ".join(units))

    def states(self):
        return self.run("systemctl is-active etcd rangewell-meta rangewell-node rangewell-custodian").split()


def set_up(lab):
    ips, keys = [f"{lab.net}.{number}" for number in SERVERS], lab.dir
    lab.must("secret", "-o", f"{keys}/secret")
    lab.must("certs", keys, *ips)
    machines = [Machine(lab, number) for number in SERVERS]
    for machine in machines:
        machine.boot()
        machine.enable("etcd")
    lab.ledger = "etcd:" + ",".join(f"{ip}:2379" for ip in ips)
    tls = [f"--tls-{name}={keys}/{name}.pem" for name in ("ca", "cert", "key")]
    lab.must("init", "--ledger", lab.ledger, "--secret-file", f"{keys}/secret", "--shards", 16, *tls)
    for machine in machines:
        for name in "secret", "ca.pem", "cert.pem", "key.pem":
            shell(f"install -o 977 -m 400 {keys}/{name} /proc/{machine.pid}/root/etc/rangewell/")
        machine.enable("rangewell-meta", "rangewell-node")
    lab.must("token", "*", "--allow", "admin", "--secret-file", f"{keys}/secret", "-o", f"{keys}/token")
    variables = {"RANGEWELL_TOKEN_FILE": f"{keys}/token", "RANGEWELL_TLS_CA": f"{keys}/ca.pem", "RANGEWELL_POOL": ",".join(f"{ip}:7400" for ip in ips)}
    ENV.update(variables)
    os.environ.update(variables)
    lab.serving(nodes=3, metas=3)
    return machines


def case(lab):
    machines, harms = set_up(lab), []
    expected = fill(pool := rangewell.connect(timeout=30), 300)

    def check(what):
        time.sleep(3)
        try:
            lab.serving(90, nodes=3, metas=3)
            wait(lambda: not any(meta["under_replicated"] for meta in lab.status()["metas"]), "repairs", 90)
            remove(pool, expected, [next(key for key in expected if expected[key])])
            counts = tally(pool, expected, 15)
        except NotReached as error:
            counts = error
        states = [machine.states() for machine in machines]
        sound = counts == {"right": len(expected)} and states == [["active"] * 4] * 3
        say(what, "->", "sound" if sound else (counts, states))
        harms.extend([] if sound else [what])

    check("the first start")
    steps = ["systemctl restart etcd", "systemctl restart rangewell-meta", "systemctl restart rangewell-node"]
    steps += ["systemctl restart rangewell-custodian", "systemctl restart etcd rangewell-meta rangewell-node"]
    steps += ["systemctl kill --kill-whom=main -s KILL etcd", "systemctl kill -s KILL etcd", "systemctl kill -s KILL rangewell-meta"]
    steps += ["systemctl kill -s HUP rangewell-node"]
    for step in [] if CONTROL else steps:
        for machine in machines:
            began = time.monotonic()
            say("  ", machine.ip, step, machine.run(step), f"{time.monotonic() - began:.1f} s")
            time.sleep(2)
        check(step)
    if not CONTROL:
        machines[0].run("systemctl kill -s KILL rangewell-node")
        time.sleep(15)
        check("a node's crash")
        machines[1].run("systemctl start shutdown.target")
        machines[1].cut_power()
        machines[1].boot()
        time.sleep(15)
        check("a reboot")
        machines[2].cut_power()
        machines[2].boot()
        time.sleep(15)
        check("a power cut")
        for clean in True, False:
            expected |= fill(pool, 1800, f"more{clean}-", pause=0.005)
            time.sleep(7)
            remove(pool, expected, [key for key in expected if expected[key]][::20])
            on_disks = [key for key in expected if expected[key] and "disk" in pool.explain(key).tiers.values()]
            for machine in machines if clean else []:
                machine.run("systemctl start --no-block shutdown.target")
            wait(lambda: not clean or all(machine.states() == ["inactive"] * 4 for machine in machines), "the shutdown")
            for action in Machine.cut_power, Machine.boot:
                list(map(action, machines))
            time.sleep(25)
            expected = {key: data for key, data in expected.items() if data is None or key in on_disks}
            check(f"all hosts' {'reboot' if clean else 'power cut'}, with {len(on_disks)} objects on disks")
    return bool(harms), f"unsound after: {harms}"


if __name__ == "__main__":
    main(case, Hosts)

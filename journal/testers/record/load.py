"""Runs a pool under load and faults, and leaves the record in a folder. See README.md.

usage: load.py FOLDER SEED SECONDS WORD...
"""

import contextlib
import itertools
import json
import os
import random
import resource
import shutil
import signal
import sys
import threading
import time
import traceback
from pathlib import Path

import rangewell
from client import Client, key_of
from lab import Lab, now, until

FAULTS = {
    "plain": "kill_node term_node pause_node cut_node kill_meta term_meta pause_meta cut_meta etcd",
    "links": "one_link one_link one_way partition resets resets lossy cut_client pause_client kill_client",
    "metas": "kill_meta term_meta pause_meta cut_meta all_metas quorum",
    "restarts": "kill_node term_node term_node term_meta kill_meta bounce",
    "ops": "drain drain rolling term_meta term_node",
    "big": "all_metas all_nodes power quorum partition",
    "drives": "left_out stale_drive swap_drives",
    "ledger": "wipe restore unmounted",
    "hosts": "reboot reboot move move_meta crash_loop lease_pause lease_cut",
    "odd": "flap flap stutter stutter narrow two_metas",
    "sizes": "resize resize resize drain",
    "forget": "forget",
    "ordinary": "kill_node term_node pause_node cut_node kill_meta term_meta pause_meta cut_meta etcd drain rolling bounce",
    "custody": "stuck_custodian other_memory quick_stop",
    "away": "pause_node pause_node cut_node kill_node term_node",
    "starving": "walled thin thin descriptors hog flood flood",
}


def recover(lab):
    """As a careful operator would: waits for what is away, and only then gives unproved replicas up."""
    for order in [[]] * 3 + [["--drop-unproved"]] * 20:
        if lab.recover(*order) == 0:
            return
        time.sleep(3)


class Faults:
    def __init__(self, lab, seed, taken, words):
        self.lab, self.rng, self.taken = lab, random.Random(seed), taken
        self.lengths = [20, 30, 40, 70] if "long" in words else [30, 40, 50] if "away!" in words else [0.05, 0.5, 1.5, 2.5, 4, 7, 12, 17]
        self.gaps = [16] if "spaced" in words else [0, 1, 3, 6]

    def wait(self):
        if self.kind.startswith("lease"):
            return time.sleep(self.rng.uniform(8.5, 14))
        time.sleep(self.rng.choice(self.lengths) * self.rng.uniform(0.8, 1.2))

    @contextlib.contextmanager
    def take(self, names, count=1):
        give_up = now() + (10 if count > 1 else 0)
        while True:
            with self.lab.lock:
                free = [name for name in names if name not in self.taken]
                if len(free) >= max(count, 1):
                    chosen = self.rng.sample(free, count)
                    self.taken.update(chosen)
                    break
            if now() > give_up or not names:
                raise LookupError
            time.sleep(0.02)
        self.lab.note("fault", kind=self.kind, names=chosen)
        try:
            yield chosen
        finally:
            self.lab.note("healed", kind=self.kind, names=chosen)
            self.taken.difference_update(chosen)

    def restart(self, names, by=signal.SIGKILL, count=1):
        with self.take(names, count) as chosen:
            for name in chosen:
                self.lab.stop(name, by)
            self.wait()
            for name in chosen:
                self.lab.start(name)
            time.sleep(0.5)

    def pause(self, names):
        with self.take(names) as (name,):
            self.lab.note("pause", name=name)
            self.lab.signal(name, signal.SIGSTOP)
            self.wait()
            self.lab.signal(name, signal.SIGCONT)
            self.lab.note("resume", name=name)

    def spoil(self, kind, links):
        self.lab.note("fault", kind=self.kind, names=links[:1])
        self.lab.change(kind, links, +1)
        self.wait()
        self.lab.change(kind, links, -1)
        self.lab.note("healed", kind=self.kind, names=links[:1])

    def do(self, kind):
        lab, rng, self.kind = self.lab, self.rng, kind
        nodes, metas, one = lab.nodes, lab.metas, lambda names: [rng.choice(names)]
        action, _, target = kind.partition("_")
        group = {"node": nodes, "meta": metas}.get(target)
        if kind == "etcd" and lab.etcds:
            action, group = rng.choice(["kill", "pause", "cut"]), lab.etcds
        if group and action in ("kill", "term"):
            self.restart(group, signal.SIGKILL if action == "kill" else signal.SIGTERM)
        elif group and action == "pause":
            self.pause(group)
        elif group and action == "cut":
            self.spoil("cut", lab.between(one(group)))
        elif kind == "lease_pause":
            self.pause(nodes + metas[:1])
        elif kind == "lease_cut":  # From the meta servers only, so clients still reach it.
            links = lab.between(one(nodes), metas)
            self.spoil("cut", rng.choice([links, links[:len(metas)], links[len(metas):]]))
        elif kind == "flap":
            links = lab.between(one(nodes + metas), rng.choice([None, one(metas), metas]))
            lab.note("fault", kind=kind, names=links[:1])
            for by in [+1, -1] * rng.randint(3, 7):
                lab.change("cut", links, by)
                time.sleep(rng.choice([0.1, 0.5, 1.5, 2.2, 3.2]))
            lab.note("healed", kind=kind, names=links[:1])
        elif kind == "stutter":
            with self.take(nodes + metas) as (name,):
                for _ in range(rng.randint(5, 15)):
                    lab.note("pause", name=name)
                    lab.signal(name, signal.SIGSTOP)
                    time.sleep(rng.choice([0.15, 0.45, 0.6, 1.1, 1.9]))
                    lab.signal(name, signal.SIGCONT)
                    lab.note("resume", name=name)
                    time.sleep(rng.choice([0.002, 0.02, 0.3]))
        elif kind == "narrow":  # Large packets are lost.
            self.spoil(kind, lab.between(one(nodes + metas), rng.choice([None, one(metas)])))
        elif kind == "walled":  # Nobody reaches its port, and it reaches everybody.
            name = rng.choice(nodes)
            self.spoil(kind, [(host, name) for host in lab.hosts if host != name])
        elif kind == "thin":
            self.spoil(kind, lab.between(one(nodes + metas), rng.choice([None, one(metas)])))
        elif kind == "descriptors":  # It can open nothing new.
            with self.take(nodes + metas) as (name,):
                limits = resource.prlimit(lab.procs[name].pid, resource.RLIMIT_NOFILE)
                links = lab.between([name])
                resource.prlimit(lab.procs[name].pid, resource.RLIMIT_NOFILE, (rng.choice([8, 30]), limits[1]))
                lab.change("resets", links, +1)
                self.wait()
                lab.change("resets", links, -1)
                resource.prlimit(lab.procs[name].pid, resource.RLIMIT_NOFILE, limits)
        elif kind in ("hog", "flood"):  # Other work takes the processors, or another tenant reads and puts all that it can.
            with self.take([kind]):
                flood = [sys.executable, "-B", str(Path(__file__).with_name("flood.py")), lab.address]
                busy = [lab.popen(kind, "out1", ["timeout", "90", *(flood if kind == "flood" else ["sh", "-c", "while :; do :; done"])], start_new_session=True)
                        for _ in range(2 if kind == "flood" else 12)]
                self.wait()
                for process in busy:
                    os.killpg(process.pid, signal.SIGKILL)
                    process.wait()
        elif kind == "two_metas":
            self.restart(metas, count=2)
        elif kind == "crash_loop":
            with self.take(nodes * 2 + metas) as (name,):
                for _ in range(rng.randint(3, 8)):
                    lab.stop(name)
                    lab.start(name)
                    time.sleep(rng.choice([0.3, 0.6, 1.2, 2.5]))
        elif kind == "one_link":
            self.spoil("cut", lab.between(one(metas), rng.choice([one(nodes), one(nodes), metas, lab.etcds or metas])))
        elif kind == "one_way":
            links = lab.between(one(nodes + metas))
            self.spoil("cut", rng.choice([links[:len(links) // 2], links[len(links) // 2:]]))
        elif kind == "partition":
            self.spoil("cut", lab.between(one(metas) + rng.sample(nodes, rng.randint(1, 2)) + ["out0"] + lab.etcds[:1]))
        elif kind in ("resets", "lossy"):
            self.spoil(kind, lab.between(one(nodes + metas + metas + ["out0"])))
        elif kind == "cut_client":
            self.spoil("cut", lab.between(["out0", "out1"], one(metas + nodes[:2])))
        elif kind == "pause_client":
            self.pause([name for name in list(lab.procs) if name.startswith("client")])
        elif kind == "all_metas":
            self.restart(metas, rng.choice([signal.SIGKILL, signal.SIGTERM]), len(metas))
        elif kind == "all_nodes":
            self.restart(nodes, signal.SIGTERM, len(nodes))
        elif kind == "power":  # The hosts of clients stay on, though their servers die.
            with self.take(nodes + metas + lab.etcds, len(nodes + metas + lab.etcds)) as chosen:
                for name in chosen:
                    lab.signal(name, signal.SIGSTOP)
                    lab.note("pause", name=name)
                for name in chosen:
                    lab.stop(name) if name in nodes[:2] else lab.power_off(name)
                self.wait()
                for name in chosen:
                    if name not in nodes[:2]:
                        lab.boot(name)
                    lab.start(name)
                    time.sleep(rng.choice([0, 0, 0.3, 2]))
        elif kind == "quorum":
            self.restart(lab.etcds, count=2)
        elif kind == "reboot":  # Not the hosts of clients.
            with self.take(nodes[2:] * 2 + metas) as (name,):
                lab.power_off(name)
                self.wait()
                lab.boot(name)
                lab.start(name)
                time.sleep(0.5)
        elif action == "move":  # It takes its disks to another address, and back.
            with self.take(group or nodes) as (name,):
                for _ in range(2):
                    lab.stop(name, rng.choice([signal.SIGKILL, signal.SIGINT]))
                    lab.moved ^= {name}
                    time.sleep(rng.choice([0, 1, 5]))
                    lab.start(name)
                    time.sleep(0.5)
                    self.wait()
        elif kind == "bounce":
            with self.take(nodes) as (name,):
                for _ in range(3):
                    lab.stop(name, signal.SIGTERM)
                    lab.start(name)
                    time.sleep(rng.uniform(0.3, 2))
        elif kind == "quick_stop":  # It is stopped again while it starts.
            with self.take(nodes) as (name,):
                for _ in range(6):
                    lab.stop(name, signal.SIGTERM)
                    lab.start(name)
                    until(lambda: lab.get(name, "/healthz"), 5)
                    time.sleep(rng.uniform(0, 0.1))
        elif kind == "resize":  # Other faults may strike that node meanwhile.
            name = rng.choice(nodes)
            with self.take([f"size of {name}"]):
                for share in rng.choice([0.25, 0.5, 0.8, 2]), 1:
                    size, began = f"{int(int(lab.memory[:-3]) * share)}MiB", now()
                    done = lab.command("resize", lab.listen(name), size, f"--timeout={rng.choice([0.1, 15, 15, 15])}")
                    lab.note("resize", name=name, began=began, memory=size, code=done.returncode, said=done.stdout + done.stderr)
                    time.sleep(rng.uniform(0, 6))
        elif kind == "other_memory":
            with self.take(nodes) as (name,):
                lab.stop(name, signal.SIGTERM)
                lab.start(name, memory=f"{int(int(lab.memory[:-3]) * rng.choice([0.5, 0.8, 1, 2]))}MiB")
                time.sleep(0.5)
        elif kind == "stuck_custodian":
            with self.take(nodes) as (name,):
                lab.stop(name, signal.SIGTERM)
                lab.note("drives", name=name, how=kind)
                lab.signal(f"custodian-{name}", signal.SIGSTOP)
                lab.start(name)
                self.wait()
                lab.signal(f"custodian-{name}", signal.SIGCONT)
                self.wait()
                lab.stop(name)
                lab.note("drives", name=name, how=kind)
                lab.start(name)
                time.sleep(0.5)
        elif kind == "rolling":
            for each in lab.etcds + metas + nodes:
                with self.take([each]):
                    lab.stop(each, signal.SIGTERM)
                    lab.start(each)
                    lab.ready([each], 15)
        elif kind == "drain":
            with self.take(["drain"]), self.take(nodes) as (name,):
                lab.note("drain", name=name)
                done = lab.command("drain", lab.listen(name), f"--timeout={rng.choice([0.2, 12, 12])}")
                lab.note("drained", name=name, code=done.returncode, said=(done.stdout + done.stderr)[-200:])
                if rng.random() < 0.5 or lab.command("drain", lab.listen(name), "--cancel", "--timeout=5").returncode:
                    lab.stop(name, signal.SIGTERM)
                    lab.start(name)
                lab.note("undrain", name=name)
                time.sleep(0.5)
        elif kind == "kill_client":
            with self.take([f"client{number}" for number in range(1, 5)]) as (name,):
                lab.stop(name)
                lab.start_client(name)
        elif kind == "replace":
            with self.take(["ledger"]):
                began = now()
                done = lab.program("init", "--replace", f"--ledger={lab.ledger}", f"--pool-id={lab.id}")
                lab.note("replace", began=began, code=done.returncode, said=done.stdout + done.stderr)
                time.sleep(20)
        elif kind == "forget":
            with self.take(nodes) as (name,):
                lab.stop(name, signal.SIGTERM)
                lab.note("forget", name=name)
                lab.command("forget", rng.choice(["absent", lab.listen(name)]), "--yes", "--timeout=15")
                self.wait()
                lab.start(name)
                time.sleep(0.5)
        elif kind == "left_out":
            with self.take(nodes) as (name,):
                lab.stop(name, rng.choice([signal.SIGKILL, signal.SIGTERM]))
                lab.note("drives", name=name, how=kind)
                lab.start(name, drives=lab.drives[name][:rng.randint(0, 1)])
                time.sleep(0.5)
                self.wait()
                lab.stop(name, rng.choice([signal.SIGKILL, signal.SIGTERM]))
                lab.note("drives", name=name, how=kind)
                lab.start(name)
                time.sleep(0.5)
        elif kind == "stale_drive":
            with self.take(nodes) as (name,):
                path = rng.choice(lab.drives[name]) + "/rangewell.disk"
                shutil.copy(path, path + ".old")
                self.wait()
                lab.stop(name, rng.choice([signal.SIGKILL, signal.SIGTERM]))
                os.rename(path + ".old", path)
                lab.note("drives", name=name, how=kind)
                lab.start(name)
                time.sleep(0.5)
        elif kind == "swap_drives":
            with self.take(nodes, 2) as (a, b):
                for name in a, b:
                    lab.stop(name, rng.choice([signal.SIGKILL, signal.SIGTERM]))
                    lab.note("drives", name=name, how=kind)
                lab.drives[a][0], lab.drives[b][0] = lab.drives[b][0], lab.drives[a][0]
                self.wait()
                for name in a, b:
                    lab.start(name)
                time.sleep(0.5)
        elif kind in ("wipe", "restore", "unmounted"):
            keepers = lab.etcds or metas
            with self.take(["ledger"]):
                with self.take(keepers, len(keepers)):
                    if kind == "restore" and not lab.backup():
                        return
                self.wait()
                with self.take(keepers, len(keepers)):
                    lab.change_ledger("restore" if kind == "restore" else "wipe")
                    time.sleep(3)
                    if kind == "unmounted":
                        self.wait()
                        lab.change_ledger("own")
                        return time.sleep(5)
                self.wait()
                recover(lab)
                time.sleep(10)

    def run(self, kinds, end):
        while now() < end:
            try:
                if kinds:
                    self.do(self.rng.choice(kinds))
                time.sleep(self.rng.choice(self.gaps))
            except LookupError:
                time.sleep(0.1)
            except Exception:
                self.lab.note("harness_error", said=traceback.format_exc())


def main():
    folder, seed, seconds, words = sys.argv[1], int(sys.argv[2]), float(sys.argv[3]), sys.argv[4:]
    numbers = {word.split("=")[0]: int(word.split("=")[1]) for word in words if "=" in word}
    scale = 2 if "large" in words else 1
    overlap = numbers.pop("overlap", 2)
    full = "full" in words or "disks" in words
    plan = {"seed": seed, "keys": {"h": 8, "w": 300, "c": 1500, "t": 150, "u": 360, "p": 40, "k": 80, "r": 5}, "clears": 0.3,
            "life": 0, "lulls": "lulls" in words, "crowd": "crowd" in words,
            "sizes": [2000, 30000, 100000, 100000, 600000] if full else [500, 16000, 40000, 150000],
            "pause": {"put": 0.06, "remove": 0.15, "read": 0.03, "keep": 0.12, "hot": 0.15, "manage": 0.5, "clear": 0.3}}
    if "large" in words:
        plan["sizes"], plan["pause"]["put"] = [30000, 300000, 2000000, 9000000], 0.4
        plan["keys"] = {"h": 4, "w": 40, "c": 150, "t": 20, "u": 48, "p": 6, "k": 6, "r": 5}
    if "pinned" in words:  # Pins then reach their budgets.
        plan["keys"].update(p=100, k=600)
        plan["pause"]["keep"] = 0.04
    if "overflow" in words:  # Each of the shards in use has room for 768 tombstones, and 384 receipts.
        plan.update(aim=(3, 256), clears=0.1)
        plan["keys"].update(w=60, c=150, t=20, u=72, p=10, k=10)
        numbers.update(shards=256, ledger_quota=24 << 20)
    if "relays" in words:  # Few keys are read, often enough to get relays, and are removed and put again.
        plan.update(relays=True, sizes=[3000000, 6000000], keys={"h": 2, "w": 2, "c": 4, "t": 2, "u": 12, "p": 2, "k": 2, "r": 5})
        plan["pause"].update(put=0.5, remove=3, read=0.02, keep=1)
    os.environ["REPEAT_ATTRIBUTES"] = "20000" if "fat" in words else "300"
    if "light" in words:  # For runs that outlast the ten minutes after which a replaced run lapses.
        plan["pause"] = {job: 5 * pause for job, pause in plan["pause"].items()}
    if "overload" in words:
        plan["readers"], plan["pause"] = 24, {**plan["pause"], "put": 0.01, "read": 0.001}
    memory = numbers.pop("memory", 32 * scale if full else 512)
    kinds = [kind for word in words for kind in FAULTS.get(word, word[1:] * word.startswith("+")).split()]
    with Lab(folder, etcds=3 if "etcd" in words else int("overflow" in words), memory=f"{memory}MiB", full=full, words=words, largest=max(plan["sizes"]),
             disk=f"{numbers.pop('disk', 48 * scale)}MiB" * ("disks" in words), custodians="kept" in words, secure="secure" in words,
             shedding="noshed" not in words, **numbers) as lab:
        me = Client(lab.folder, 0, lab.address, lab.keys(), plan)
        pool, rng = me.pools["a"], random.Random(seed)
        if "quota" in words:
            pool.set_quota("q", 4 << 20)
            lab.note("quota", ns="q", size=4 << 20)
        if "ballast" in words:  # Inventories and takeovers then take seconds.
            for ns in "aq":
                me.pools[ns].put_many({f"ballast{i}": b"x" for i in range(50000)}, 100)
            plan["prefixes"] = list("cwhtupkr")
        lives = itertools.count(1)

        def start_client(name):
            number = int(name[-1])
            argument = json.dumps([str(lab.folder), number, lab.address, lab.keys(), {**plan, "life": next(lives)}])
            lab.procs[name] = lab.popen(
                name, ["node0", "node1", "out0", "out1"][number - 1], [sys.executable, "-B", str(Path(__file__).with_name("client.py")), argument],
                env={**os.environ, "OPENBLAS_NUM_THREADS": "1", "RANGEWELL_SHARED_MEMORY": str(int("sockets" not in words))})

        lab.start_client = start_client
        for number in range(1, 5):
            start_client(f"client{number}")
        if "overflow" in words:
            lab.procs["churn"] = lab.popen("churn", "out0", [sys.executable, "-B", str(Path(__file__).with_name("churn.py")), lab.address, *map(str, plan["aim"]), lab.file("stop")])
        time.sleep(12 if "overflow" in words else 8)
        taken, end = set(), now() + seconds
        threads = [threading.Thread(target=Faults(lab, f"{seed}.{i}", taken, words).run, args=(kinds, end)) for i in range(overlap)]
        if "overflow" in words:  # Beside the other faults, one node after another is away for longer than the logs last.
            threads += [threading.Thread(target=Faults(lab, f"{seed}.away", taken, ["away!"]).run, args=(FAULTS["away"].split(), end))]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        time.sleep(max(0, end - now()))
        if {"wipe", "restore"} & set(kinds):  # For what came back after the last recovery.
            time.sleep(5)
            recover(lab)
        if "overflow" in words:  # A log that has overflowed has 24 batches or more.
            cells = lab.etcdctl("get", "rangewell/tombstones/000", "--prefix", "--keys-only").stdout
            lab.note("logs", batches=[cells.count(f"/000{i}/") - cells.count(f"/000{i}/receipts") for i in range(3)])
        lab.note("calm")
        time.sleep(22)
        Path(lab.file("stop")).touch()
        for number in range(1, 5):
            until(lambda: lab.procs[f"client{number}"].poll() is not None, 40)
            lab.stop(f"client{number}")

        def status():
            try:
                return pool.status(5)
            except Exception as error:
                return {"serving": False, "error": str(error), "metas": [], "nodes": [], "namespaces": []}

        until(lambda: (s := status())["serving"] and (full or not any(m["under_replicated"] for m in s["metas"])), 30)
        lab.note("final", status=status(), relay_reads=sum(lab.metric(node, "node_relay_reads_total") for node in lab.nodes))
        for ns in "abq":
            keys = [key_of(family, i, ns, plan.get("aim")) for family, count in plan["keys"].items() for i in range(count)]
            for prefix in plan.get("prefixes", [""]):
                me.list(ns, prefix, 10)
            me.stat(ns, keys, 15)
            me.explain(ns, keys, 15)
            give_up = now() + 15
            for key in keys:
                if (ns, key) in me.seen and now() < give_up:
                    me.read(rng, ns, key, 3, True)
        if "ballast" in words:
            lost = [f"{ns}/ballast{i}" for ns in "aq" for i, info in enumerate(me.pools[ns].stat_each([f"ballast{i}" for i in range(50000)], 60))
                    if isinstance(info, Exception)]
            lab.note("ballast", count=100000, lost=lost)
        lab.note("swept", tombstones=sum(lab.metric(meta, "meta_tombstones_total") for meta in lab.metas))
        for ns in "f" * ("flood" in kinds) + "z" * ("overflow" in words):
            rangewell.connect(lab.address, ns).clear(timeout=40)
        for ns in "abq":
            me.put(rng, ns, [f"{family}{i}" for family in "hwz" for i in range(8)], 20)
            me.clear(ns, 40)
            me.list(ns, "", 5)
        until(lambda: not any(node["replicas"] or node["used"] for node in status()["nodes"]), 15)
        lab.note("emptied", status=status())


if __name__ == "__main__":
    main()

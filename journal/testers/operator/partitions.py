"""An operator's work under load, while the network is cut at random. Usage: partitions.py SEED SECONDS [disk] [polls] [threads] [OPERATION...]

Each host is a network namespace behind a router, all inside a namespace of this script's own. It needs root and nft.
Three hosts have an etcd member and a meta server, five have a node and its custodian, and one is the operator's.
The clients are on the router, and reach every host. Half of the objects have one replica, so that any loss shows.
Every call goes into history.log, which `judge` checks. With --control nothing is cut.
"""

import collections
import itertools
import threading

from hosts import *

SEED, SECONDS, DISK = int(sys.argv[1]), int(sys.argv[2]), "disk" in sys.argv
R, SIZE, NEVER = random.Random(SEED), 16384, float("inf")


def now():
    return time.monotonic() - BEGAN


def some_cut(r, favourite):
    node, server, everyone = r.choice([favourite, r.choice(NODES)]), r.choice(SERVERS), SERVERS + NODES + [OPERATOR]
    side = [server] + r.sample(NODES, r.randint(1, 4)) + [OPERATOR] * r.randint(0, 1)
    kinds = [([node], everyone), ([node], [server]), ([node], SERVERS), ([node], r.sample(SERVERS, 2)), ([node], NODES)]
    kinds += [([server], everyone), ([server], SERVERS), ([server], NODES), (SERVERS, SERVERS), (side, list(set(everyone) - set(side)))]
    left, right = r.choice(kinds + [([OPERATOR], [server, node])])
    if "polls" in sys.argv and r.random() < 0.7:  # Enough nodes to keep their leases without the ledger.
        left = [server] + r.sample(NODES, r.randint(4, 5))
        right = list(set(everyone) - set(left))
    pairs, one_way = [(a, b) for a, b in itertools.product(left, right) if a != b], r.random() < 0.2
    return pairs + ([] if one_way else [(b, a) for a, b in pairs]), f"{left} {'->' if one_way else '|'} {right}"


class Load:
    """Each key has one writer, and each put of it a higher number."""

    def __init__(self, lab):
        self.lab, self.calls, self.over, self.hold = lab, [], False, [threading.Lock() for _ in range(2)]
        self.keys, self.number, self.present, self.paused = [f"f{i % 7}/c{i}" for i in range(600)], collections.Counter(), set(), False

    def call(self, verb, key, number, do):
        began = now()
        try:
            outcome = do()
        except rangewell.Miss:
            outcome = "miss"
        except (rangewell.Error, ValueError) as error:
            outcome = type(error).__name__
        self.calls.append((began, now(), verb, key, number, outcome))
        return outcome

    def put(self, pool, key, timeout=3):
        self.number[key] += 1
        number, one = self.number[key], {"replicas": 1} if int(key[-1]) % 2 else {}
        return self.call("put", key, number, lambda: pool.put(key, body(key, number, SIZE), timeout=timeout, **one))

    def read(self, pool, key, timeout, verb="read"):
        def do():
            data = bytes(pool.read(key, timeout=timeout))
            number = int(data.split(b"|")[1])
            return f"v{number}" if data == body(key, number, SIZE) else "wrong bytes"

        return self.call(verb, key, 0, do)

    def writer(self, i):
        r, pool = random.Random(SEED * 10 + i), self.lab.connect()
        while not self.over:
            time.sleep(0.03)
            if self.paused:
                continue
            with self.hold[i]:
                key = r.choice(self.keys[i::2])
                if key not in self.present:
                    self.present.add(key)
                    self.put(pool, key, r.choice([0.5, 3]))
                elif self.call("remove", key, 0, lambda: pool.remove(key, timeout=r.choice([0.5, 3, 14]))) in (True, False):
                    self.present.discard(key)

    def reader(self, i):
        r, pool = random.Random(SEED * 100 + i), self.lab.connect()
        while not self.over:
            changed = [call[3] for call in self.calls[-200:] if call[2] == "remove"]
            self.read(pool, r.choice(changed if changed and r.random() < 0.5 else self.keys), 0.3)
            time.sleep(0.015)

    def audit(self, stable):
        self.paused = True
        with self.hold[0], self.hold[1], self.lab.connect() as pool:
            until = now() + 60
            for key in self.keys + stable:
                while self.read(pool, key, 15, "audit")[0].isupper():
                    if now() > until:
                        raise NotReached(f"{key} cannot be read: {self.calls[-1]}")
                    time.sleep(0.5)
        self.paused = False


def judge(calls, excused):
    """`excused` has the times of orders that give replicas up."""
    by_key, wrong = collections.defaultdict(list), []
    for call in sorted(calls, key=lambda call: call[0]):
        by_key[call[3]].append(call)
    for key, own in by_key.items():
        sure, doubtful, dead_at, acked, unsure_remove = None, False, {}, [], -NEVER
        for began, ended, verb, _, number, outcome in own:
            if verb == "put":
                if outcome is True:
                    dead_at |= {old: ended for old in acked if old not in dead_at}
                    sure, acked = (began if began > unsure_remove + 60 else None), acked + [number]
                elif outcome in (False, "Busy", "ValueError"):
                    dead_at[number] = -NEVER
                    if outcome is False and not doubtful:
                        wrong.append(("a put says false of a removed key", key, began))
                else:
                    doubtful = True
            elif verb == "remove":
                sure = None
                if outcome in (True, False):
                    dead_at |= {old: ended for old in acked if old not in dead_at}
                else:
                    unsure_remove = ended
            elif outcome == "wrong bytes" or outcome[0] == "v" and dead_at.get(int(outcome[1:]), NEVER) < began:
                wrong.append((f"read {outcome}, which was dead", key, began))
            elif verb == "audit" and outcome == "miss" and sure is not None:
                if not any(sure < at < began for at in excused):
                    wrong.append(("lost", key, began))
                sure = None
    return wrong


def case(lab):
    members = lab.start_etcd()
    sizes = {"memory": "16MiB", "disk": "256MiB"} if DISK else {"memory": "96MiB"}
    threads, serving = 2 if "threads" in sys.argv else 1, lab.serving
    lab.serving = lambda limit=60: serving(limit, metas=3 * threads)
    lab.pool(3, 5, ["--insecure", "--shedding", "off", "--threads", str(threads)], ["--insecure"], ["--shards", 16], custodian=True, **sizes)
    load, stable, excused = Load(lab), [f"s{i}" for i in range(3000 if DISK else 800)], []
    with lab.connect() as pool:
        for key in stable:
            load.put(pool, key, 30)
            time.sleep(0.002)
    for work, i in itertools.product([load.writer, load.reader], range(2)):
        threading.Thread(target=work, args=(i,), daemon=True).start()

    def tool(*words):
        done = lab.run(*words)
        say("  ", *words[:2], "->", done.returncode, ((done.stdout or done.stderr).strip().splitlines() or [""])[-1][:170])
        return done.returncode

    def drain(node):
        if tool("drain", node.listen, "--timeout", 40):
            cutter.join()
            return wait(lambda: not tool("drain", "--cancel", node.listen), "the drain's end", 90)
        node.stop(R.choice([signal.SIGTERM, signal.SIGKILL]))
        if DISK and R.random() < 0.5:
            shutil.rmtree(node.disk)
        node.start()

    def drains(node):
        other = threading.Thread(target=drain, args=(R.choice([each for each in lab.nodes if each is not node]),))
        other.start()
        drain(node)
        other.join()

    def roll(node):
        for member in members:
            member.stop()
            wait(lambda: member.running() and '"true"' in get(member.http, "/health")[1] or not member.running() and not member.start(), "etcd", 120)
        for process in lab.metas + lab.nodes:
            process.stop()
            process.start().ready(120)

    def full_stop(node):
        stop(lab.nodes)
        stop(lab.metas)
        for process in R.sample(lab.nodes + lab.metas, 8):
            process.start()
            time.sleep(R.uniform(0, 1.5))

    def crash_metas(node):
        kill(lab.metas)
        time.sleep(R.choice([0, 4]))
        start(lab.metas)
        drain(node)

    def resize(node):
        if not DISK:
            tool("resize", node.listen, "32MiB", "--timeout", 30)
        node.stop()
        node.start()

    def restarts(node):
        while cutter.is_alive():
            some = R.sample(lab.nodes + lab.metas, R.randint(1, 4))
            stop(some)
            time.sleep(R.choice([0, 0, 1, 4]))
            start(some)
            time.sleep(R.choice([0.05, 1, 4, 8]))

    def detour(node):
        """A node runs for a while at another port, with its disk, while the custodian keeps its memory."""
        node.stop()
        usual = list(node.argv)
        node.set("--custodian", None).set("--listen", node.listen.replace("7410", "7411")).start()
        time.sleep(R.choice([0.3, 3, 8, 20]))
        node.stop(R.choice([signal.SIGTERM, signal.SIGKILL]))
        node.argv = usual
        node.start()
        time.sleep(15)
        excused.append(now())

    def forget(node):
        if stopped := R.random() < 0.5:
            node.stop(R.choice([signal.SIGTERM, signal.SIGKILL]))
        while cutter.is_alive():
            tool("forget", "absent", "--yes", "--timeout", 5)
            time.sleep(R.choice([1, 3]))
        if stopped:
            node.start()
        lab.serving(120)
        excused.append(now())

    def recover_amid_restarts(node):
        other = threading.Thread(target=restarts, args=(node,))
        other.start()
        recover(node)
        other.join()

    def recover(node):
        snapshot = R.random() < 0.5
        if snapshot:
            for member in members:
                member.send(signal.SIGSTOP)
            for member in members:
                subprocess.run(["cp", "-a", "--sparse=always", member.data, member.data + ".old"], check=True)
            for member in members:
                member.send(signal.SIGCONT)
            time.sleep(4)
        kill(members)
        time.sleep(0.3)
        for member in members:
            shutil.rmtree(member.data, ignore_errors=True)
            if snapshot:
                os.rename(member.data + ".old", member.data)
        start(members)
        time.sleep(4)
        command = ["recover", "--yes", "--ledger", lab.ledger, "--pool", lab.address]
        while cutter.is_alive():
            tool(*command)
            time.sleep(2)
        time.sleep(8)
        for attempt in range(4):
            if not tool(*command):
                return
            time.sleep(5)
        lab.recover()
        excused.append(now())
        lab.recover("--drop-unproved")

    def cut_at_random(r, favourite):
        time.sleep(r.choice([0, 0, 0, 1, 5]))
        for _ in range(0 if CONTROL else r.randint(1, 3)):
            pairs, name = some_cut(r, favourite)
            lab.cut(pairs)
            say("   cut", name)
            time.sleep(r.choice([8, 20, 35] if "polls" in sys.argv else [1, 4, 8, 13, 20]))
        lab.cut([])
        say("   healed")

    operations = [drain, drains, roll, full_stop, crash_metas, resize, recover, restarts, detour, forget, recover_amid_restarts]
    operations = [each for each in operations if each.__name__ in sys.argv] or operations
    done, wrong = collections.Counter(), []
    try:
        while now() < SECONDS and not wrong:
            operation, which = R.choice(operations), R.randrange(5)
            say(operation.__name__, lab.nodes[which].name)
            cutter = threading.Thread(target=cut_at_random, args=(random.Random(R.random()), NODES[which]), daemon=True)
            cutter.start()
            time.sleep(R.choice([0, 0, 0.5, 2, 6]))
            operation(lab.nodes[which])
            cutter.join()
            for _ in range(2):
                time.sleep(2)
                lab.serving(120)
            load.audit(stable)
            done[operation.__name__] += 1
            wrong = judge(list(load.calls), excused)
    except NotReached:
        lab.run("status", show=True)
        raise
    finally:
        load.over = True
        open(f"{lab.dir}/history.log", "w").writelines(f"{call}\n" for call in list(load.calls))
    return bool(wrong), f"{len(wrong)} wrong {wrong[:5]}; {len(load.calls)} calls; {dict(done)}; {len(excused)} orders that gave replicas up"


main(case, Hosts)

"""Upgrades the servers in a random order, against the manual, under the load of old and new clients, and checks every answer.

    upgrades_in_any_order.py SEED [--etcd] [--disk] [--nodes-last]

Meta servers are stopped or killed, nodes only stopped, and old servers return. In the end all are upgraded. Each key has one writer,
so the checker knows what a read may give: no dead version ever, and in the end every object whose put was acknowledged.
With --control nothing is upgraded or stopped. It needs OLD_RANGEWELL, whose checkout's Python is the old client.
"""

from lab import *


def client(address, name, folder):
    chance, pool = random.Random(name), rangewell.connect(address, timeout=30)
    possible = {f"{name}-{i}": {None} for i in range(300)}  # Versions. A change that failed may take effect at any time.
    late, counts, version = {key: set() for key in possible}, {}, 0

    def note(what):
        counts[what] = counts.get(what, 0) + 1

    def read(key, timeout, final=False):
        got = outcome(lambda: bytes(pool.read(key, timeout=timeout)))
        allowed = possible[key] | late[key]
        if isinstance(got, bytes):
            right = any(got == body(key, each, 40000) for each in allowed - {None})
            return note("read" if right else "WRONG dead version")
        if got == "Miss" and None not in allowed:
            return note("WRONG lost" if final else "miss of an object")
        note(f"WRONG final {got}" if final and got != "Miss" else f"read {got}")

    while not os.path.exists(f"{folder}/end"):
        key, dice = chance.choice(list(possible)), chance.random()
        if dice < 0.2 and possible[key] == {None}:
            version += 1
            got = outcome(lambda: pool.put(key, body(key, version, 40000), timeout=1))
            if got is True:
                possible[key] = {version}
            elif got is False and not late[key]:
                note("WRONG false put")
            elif got is not False:
                late[key].add(version)
            note(f"put {got}")
        elif dice < 0.03:
            got = outcome(lambda: pool.remove(key, timeout=1))
            if isinstance(got, bool):
                possible[key] = {None}
            else:
                late[key].add(None)
            note(f"remove {got}")
        else:
            read(key, 0.2)
        time.sleep(0.003)
    for key in possible:
        read(key, 5, final=True)
    print(json.dumps(counts))


def case(lab):
    chance = random.Random(int(sys.argv[1]))
    if "--etcd" in sys.argv:
        start(lab.etcd(1))
    old_pool(lab, custodian=True, **({"memory": "16MiB", "disk": "128MiB"} if "--disk" in sys.argv else {}))
    clients = []
    for name, python in ("old", OLD.replace("build/bin/rangewell", ".venv/bin/python")), ("new", sys.executable):
        argv = [python, "-B", __file__, "client", lab.address, name, lab.dir]
        clients.append(subprocess.Popen(argv, env=ENV, stdout=subprocess.PIPE, text=True))
    lab.cleanups += [each.kill for each in clients]
    time.sleep(20)
    order = chance.sample(lab.metas + lab.nodes, 7)
    if "--nodes-last" in sys.argv:
        order.sort(key=lambda server: server in lab.nodes)
    straggler = [server for server in order if server in lab.metas][-1]
    for server in [] if CONTROL else order:
        how = chance.choice([signal.SIGTERM, signal.SIGKILL]) if server in lab.metas else signal.SIGTERM
        if server is straggler:
            how = chance.choice([how, signal.SIGSTOP])
            say(server.name, how.name, "for 20 s, and back as it was")
            server.send(how), time.sleep(20), server.send(signal.SIGCONT)
            server.running() or server.start()
        else:
            say(server.name, how.name, "and upgraded")
            server.stop(how), upgraded(server).start()
        time.sleep(chance.choice([2, 8, 14]))
    if not CONTROL:
        lab.program = PROGRAM
        time.sleep(15)
        lab.run("status", show=True)
        straggler.stop(), upgraded(straggler).start()
    try:
        lab.serving()
    except NotReached:
        lab.run("status", show=True)
    time.sleep(5)
    open(f"{lab.dir}/end", "w").close()
    counts = [json.loads(each.communicate(timeout=200)[0]) for each in clients]
    return "WRONG" in str(counts), f"old client {counts[0]}; new client {counts[1]}"


client(*sys.argv[2:]) if sys.argv[1] == "client" else main(case)

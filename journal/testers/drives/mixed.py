"""Random drive faults beside pins, prefetches, resizes, drains, restarts and pauses, under load, with a checker.

--seed=N, --seconds=N, --replicas=N. --kills also crashes nodes, --rot also damages drives, and --tight makes the drives overflow.
With --control there is no fault. Each key has one client thread, and every call is recorded in calls.jsonl (keep it with --logs).

It checks that a read gives whole bytes of a version that may be current, that a put's and a remove's answers fit that,
that no call is a second late, and that no server dies. Once all is mended, it checks that each acknowledged object is
readable unless a replica log explains its end, that pins are in force, and that every node can still prefetch and shrink.
"""

from lab import *

SEED, SECONDS, REPLICAS = int(option("seed", 1)), float(option("seconds", 90)), int(option("replicas", 2))
KILLS, ROT, TIGHT = ("--" + word in sys.argv for word in ("kills", "rot", "tight"))
FAULTS = [dict(read="stall", write="stall", open="stall"), dict(read="EIO", write="EIO", open="EIO"), dict(read="EIO"), dict(read="stall"),
          dict(write="ENOSPC"), dict(write="stall"), dict(read=0.3, write=0.3), dict(read=3, write=3), dict(read=7)]
findings, counts = [], collections.Counter()


def contents(key, number):
    size = random.Random(f"{key}.{number}").choice([5000, 40_000, 200_000, 200_000, 700_000])
    return number.to_bytes(8, "little") + data(f"{key}.{number}", size)


class Key:
    def __init__(self, name):
        self.name, self.puts = name, 0
        self.may_be = set()  # The puts whose bytes may be read.
        self.doubtful = set()  # Those that failed, and so may take effect at any time.
        self.sure = None  # The put that was acknowledged, unless a remove has been tried since.
        self.pinned = False


def client(lab, keys, seed, record):
    chance, pool = random.Random(seed), lab.connect()

    def call(key, what, function, timeout, *words):
        began = time.monotonic()
        try:
            result = function(*words, timeout=timeout)
            result = result[0] if isinstance(result, list) else result
        except rangewell.Error as error:
            result = error
        took = time.monotonic() - began
        said = type(result).__name__ if isinstance(result, Exception) else str(result) if isinstance(result, bool) else "ok"
        counts[what, said] += 1
        record.append(json.dumps([round(time.time() - took, 3), round(took, 3), key.name, key.puts, what, said]) + "\n")
        if took > timeout + 1:
            findings.append(f"late: {what} of {key.name} took {took:.1f} s")
        return result

    def step():
        key, dice = chance.choice(keys), chance.random()
        if dice < 0.35 and key.sure is None:
            key.puts += 1
            result = call(key, "put", pool.put, 2, key.name, contents(key.name, key.puts))
            if result is True:
                key.may_be, key.sure, key.pinned = {key.puts}, key.puts, False
            elif result is False and not key.may_be | key.doubtful:
                findings.append(f"wrong: a put of the absent {key.name} said false")
            elif isinstance(result, (rangewell.Timeout, rangewell.Unavailable)):
                key.doubtful.add(key.puts)
        elif dice < 0.35:
            return
        elif dice < 0.42:
            key.sure, key.pinned = None, False
            result = call(key, "remove", pool.remove, 2, key.name)
            if isinstance(result, bool):
                key.may_be = set()
            else:  # It may end a later put too, so the key is only read from here on.
                keys[keys.index(key)] = Key(key.name + "+")
        elif dice < 0.44:
            if key.sure and sum(each.pinned for each in keys) < 4:
                key.pinned |= call(key, "pin", pool.pin, 2, [key.name], 3600) is True
        elif dice < 0.52:
            call(key, "prefetch", pool.prefetch, 1, [key.name])
        else:
            check_read(key, call(key, "read", pool.read, 0.7, key.name))
        time.sleep(0.02)

    return lab.background(step)


def check_read(key, result):
    if isinstance(result, Exception):
        return
    number = int.from_bytes(bytes(result[:8]), "little")
    if number not in key.may_be | key.doubtful:
        findings.append(f"wrong: {key.name} gave put {number}, and not one of {key.may_be | key.doubtful}")
    elif bytes(result) != contents(key.name, number):
        findings.append(f"wrong: {key.name} gave other bytes")


def case(lab):
    chance, crashes = random.Random(SEED), []
    lab.start_metas(replicas=REPLICAS)
    lab.start_custodian()
    for i in range(4):
        drives = [lab.drive() for _ in range(1 + i % 2)]
        node = lab.node("48MiB", prefix=WITHOUT_URING if i < 2 else (), skip_missing_disks=True,
                        **lab.disks("24MiB" if TIGHT else "256MiB", *drives))
        node.drives = drives
    lab.ready()
    record = []
    shares = [[Key(f"c{c}/k{k}") for k in range(130)] for c in range(12)]
    threads = [client(lab, keys, SEED * 100 + c, record) for c, keys in enumerate(shares)]
    pause = lambda *choices: lab.stop.wait(chance.choice(choices))

    def note(*words):
        say(time.strftime("%T"), *words)

    def drive_fault():
        pause(0, 1, 4)
        drive, fault = chance.choice(lab.drives), chance.choice(FAULTS)
        if ROT and chance.random() < 0.15:
            note("rot", drive.folder.name)
            return drive.rot(MiB, SEED)
        note(drive.folder.name, fault)
        with telling:
            drive.fault(**fault)
        pause(1, 6, 13, 20)
        with telling:
            drive.fault()

    def operate():
        pause(1, 3)
        node = chance.choice(lab.nodes)
        if chance.random() < 0.6:
            words = ["resize", node.address, chance.choice(["24MiB", "32MiB", "48MiB", "64MiB"]), "--timeout", 8]
        else:
            words = ["drain", node.address, "--timeout", 12]
        result = lab.command(*words)
        note(node.name, *words[:3], result.returncode, re.findall(r"^(\w+)[a-z ]+([1-9]\d*) rep", result.stdout, re.M), result.stderr[-120:].strip() if result.returncode else "")
        counts[words[0], result.returncode] += 1
        if words[0] == "drain":
            lab.command("drain", "--cancel", node.address, "--timeout", 10)

    def process_fault():
        pause(4, 8, 14)
        kind = chance.choice(["restart", "restart", "without", "pause", "meta"] + ["kill", "kill"] * KILLS)
        process = chance.choice(lab.metas if kind == "meta" else lab.nodes)
        note(kind, process.name)
        if process.child.poll() is not None:
            findings.append(f"died: {process.name} with {process.child.returncode}")
        elif kind == "pause":
            process.child.send_signal(signal.SIGSTOP)
            pause(1, 5, 14)
            return process.child.send_signal(signal.SIGCONT)
        if kind == "kill":
            crashes.append(process)
        if process.stop(signal.SIGKILL if kind in ("kill", "meta") else signal.SIGTERM) not in (0, -9):
            findings.append(f"died: {process.name} at its stop, with {process.child.returncode}")
        pause(0, 1, 12)
        if kind == "without":
            disks = process.flags["disk"]
            process.start(disk=",".join([str(lab.dir / "not-mounted"), *disks.split(",")[1:]]))
            time.sleep(chance.choice([3, 14]))
            process.stop()
            process.flags["disk"] = disks
        process.start()

    telling = threading.Lock()
    time.sleep(12)
    threads += [lab.background(each) for each in [operate] + [drive_fault, drive_fault, process_fault] * (not CONTROL)]
    time.sleep(SECONDS)
    lab.stop.set()
    for thread in threads:
        thread.join()
    (lab.dir / "calls.jsonl").write_text("".join(record))
    for process in lab.processes:
        if process.child.poll() is not None:
            findings.append(f"died: {process.name} with {process.child.returncode}")
    for node in lab.nodes:
        lab.command("drain", "--cancel", node.address)
    lab.ready()
    until(lambda: lab.total("disk_held_drives") == 0, "a drive stays held")
    time.sleep(15)

    pool, history, live = lab.connect(), collections.defaultdict(list), []
    ends = {}
    for key in (key for keys in shares for key in keys):
        try:
            check_read(key, pool.read(key.name, timeout=5))
            live.append(key)
        except rangewell.Error as error:
            if key.sure:
                ends[key] = error
    for node in lab.nodes:
        for event in node.events():
            history[event["key"].split("/", 1)[-1]].append((event["time"], node, "put" if (event["event"], event.get("cause")) == ("published", "put") else event["event"], event["version"]))
    for key, error in ends.items():
        events = sorted(history[key.name], key=lambda each: each[0])
        version = next(each[3] for each in reversed(events) if each[2] == "put")
        events = [each[:3] for each in events if each[3] == version]
        last = {node: event for _, node, event in events}
        excuse = (events[-1][2] if events[-1][2] in ("evicted", "damaged") and (ROT or events[-1][2] == "evicted")
                  else "crashed" if any(node in crashes and event in ("put", "published", "recovered", "held") for node, event in last.items()) else None)
        counts["gone", excuse] += 1
        if not excuse or not isinstance(error, rangewell.Miss) or (key.pinned and excuse == "evicted"):
            findings.append(f"lost: {key.name} pinned={key.pinned} {error!r} {[(at, node.name, event) for at, node, event in events[-8:]]}")
    for key in live:
        if key.pinned and ((where := pool.explain(key.name)).pinned_for == 0 or "memory" not in where.tiers.values()):
            findings.append(f"unpinned: {key.name} {where}")
    stuck = tally(pool.prefetch([key.name], timeout=3)[0] for key in live[:60])
    if set(stuck) - {"True", "Busy"}:
        findings.append(f"stuck: prefetches gave {stuck}")
    for node in lab.nodes:
        if (result := lab.command("resize", node.address, "20MiB", "--timeout", 30)).returncode:
            findings.append(f"stuck: {node.name} {result.stderr}")
    print(sorted(counts.items(), key=str), *findings[:30], sep="\n")
    return bool(findings), f"{sum(counts.values())} calls, {len(live)} objects, {dict(collections.Counter(each.split(':')[0] for each in findings))}"


main(case)

"""A full pool under puts of mixed sizes, reads, views, pins and prefetches in several namespaces, while nodes are resized and drained.

--seed=N, --seconds=N, --nodes=N, --replicas=N, --namespaces=N, --secure, --disks, --tiny (mostly tiny objects), --hot (relays),
--restarts (with kept memory). With --control nothing is resized, drained or restarted.
It checks bytes, views' bytes until their release, pins, deadlines and deaths. At the end every node must take puts, shrink and grow.
"""

from common import *

SEED, SECONDS, NODES, SPACES = (int(option(*each)) for each in [("seed", 1), ("seconds", 40), ("nodes", 3), ("namespaces", 4)])
SECURE, DISKS, TINY, HOT, RESTARTS = ("--" + word in sys.argv for word in ("secure", "disks", "tiny", "hot", "restarts"))
SIZES = [0, 100, 3000, 9000, 70_000, 300_000, 900_000, 2_500_000, 5_000_000]
findings, counts = [], collections.Counter()


def call(what, function, *words, timeout=2, **options):
    began = time.monotonic()
    try:
        result = function(*words, timeout=timeout, **options)
        result = result[0] if isinstance(result, list) else result
    except rangewell.Error as error:
        result = error
    counts[what, type(result).__name__ if isinstance(result, Exception) else "ok"] += 1
    if time.monotonic() - began > timeout + 1:
        findings.append(f"late: {what}")
    return result


def client(lab, number, pins):
    chance, pool = random.Random(SEED * 100 + number), lab.connect(f"n{number % SPACES}")
    keys, views = [], []

    def step():
        dice = chance.random()
        if dice < 0.35 or not keys:
            key, size = f"{number}-{chance.getrandbits(48)}", chance.choice(SIZES)
            if TINY and chance.random() < 0.8:
                call("put_many", pool.put_many, {f"{key}-{i}-{'x' * 300}": b"x" * 100 for i in range(300)})
            elif call("put", pool.put, key, data(key, size)) is True:
                keys.append((key, size))
            return
        key, size = chance.choice(keys[-chance.choice([1 if HOT else 5, 30, 200]):])
        if dice < 0.75:
            for _ in range(10 if HOT else 1):
                got = call("read", pool.read, key)
                if not isinstance(got, Exception) and bytes(got) != data(key, size):
                    findings.append(f"wrong: read of {key}")
        elif dice < 0.85 and size:
            if not isinstance(view := call("view", pool.view, key, [(0, size)]), Exception):
                views.append((view, key, size))
            if len(views) > 1:
                release(*views.pop(0))
        elif dice < 0.92:
            call("prefetch", pool.prefetch, [key])
        elif dice < 0.96 and size < MiB:
            if call("pin", pool.pin, [key], 3600) is True:
                pins[key] = pool
            if len(mine := [each for each in list(pins) if pins.get(each) is pool]) > 4:
                del pins[mine[0]]
                call("unpin", pool.pin, [mine[0]], 0)
        time.sleep(0.005)

    def release(view, key, size):
        if b"".join(view.buffers()) != data(key, size):
            findings.append(f"wrong: view of {key}")
        view.release()

    return lab.background(step), lambda: [release(*each) for each in views]


def case(lab):
    chance, pins = random.Random(SEED), {}
    lab.start_metas(replicas=option("replicas", 2), secure=SECURE)
    lab.start_custodian()
    for i in range(NODES):
        lab.node("128MiB", share_memory=SECURE or None, **(sound_disks(lab, "96MiB", 1 + i % 2) if DISKS else {}))
    lab.ready()
    admin = lab.connect()
    threads, ends = zip(*[client(lab, number, pins) for number in range(max(6, SPACES))])

    def operate():
        lab.stop.wait(chance.choice([1, 3]))
        node, dice, began = chance.choice(lab.nodes), chance.random(), time.monotonic()
        if RESTARTS and dice < 0.25:
            if node.stop() != 0:
                findings.append(f"died: {node.name} at its stop, with {node.child.returncode}")
            node.start()
        elif dice < 0.85:
            size = chance.choice([32, 48, 60, 100, 128, 200])
            result = call("resize", admin.resize, node.address, size * MiB, timeout=12)
            say(node.name, size, f"{time.monotonic() - began:.1f} s", result if isinstance(result, Exception) else [result[each] for each in ("moved", "shed", "left_on_disk", "evicted")])
        else:
            call("drain", admin.drain, node.address, timeout=4)
            call("cancel", admin.cancel_drain, node.address, timeout=10)

    time.sleep(5)
    threads += (lab.background(operate),) if not CONTROL else ()
    time.sleep(SECONDS)
    lab.stop.set()
    for thread in threads:
        thread.join()
    for end in ends:
        end()
    for process in lab.processes:
        if process.child.poll() is not None:
            return True, f"{process.name} died with {process.child.returncode}: {process.log()[-1500:]}"
    lab.ready()
    say("broken pins:", lab.total("broken_pins_total"))
    for key, pool in pins.items():
        if (where := pool.explain(key)).pinned_for == 0 or "memory" not in where.tiers.values():
            findings.append(f"unpinned: {key} {where}")
    for node in lab.nodes if not CONTROL else []:
        for size in (48, 128):
            if isinstance(result := call("last resize", admin.resize, node.address, size * MiB, timeout=20), Exception):
                findings.append(f"stuck: {result}")
    print(" ".join(f"{what}/{outcome}={count}" for (what, outcome), count in sorted(counts.items())), *findings[:8], sep="\n")
    return bool(findings), f"{sum(counts.values())} calls, {len(pins)} pins, {len(findings)} findings"


main(case)

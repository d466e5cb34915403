"""A node is unplugged, and another takes its address until it has lapsed. Keys change in every way, and it comes back.

Promise: guarantees.md, 5, 7, 10 and 19: it brings no ended version back, and with receipts it keeps the others.
The other nodes' crashes make it lapse at once. --slow waits the ten minutes instead. --control: nobody takes its address.
--disks: nodes have disks. --cold: every meta server is killed after the lapse. --rolling: they are restarted in turn, and as it returns.
--overflow: removes of another tenant's absent keys turn the logs over. --early: a few keys are removed just as it is unplugged.
--bounce: it is restarted with its memory, several times, as it returns.
--keep, --drop: with --overflow --early, an operator then decides, between further removes. Only the early keys may then be back.
--answers: it is also harm if a remove says false of what only that node has.

Two forms show harm.
--overflow --early: it stays out with all its objects. A key that is being removed when the receipts are issued gets none
  (Catalog::IssueReceipt), so its tombstone is trimmed, and its replica is unproved (NodeReports::TakeReplica, OwnerLinks::Handle).
--answers: AbsentHolders::IsAway takes a run that has left the roster for gone, though its receipts still bring its objects back.
"""

import itertools
import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from common import *
from shards import aimed

SHARDS, EACH = 64, 24
FAMILIES = "kept ttl early removed replaced twice folder/ deep/er/ late_removed late_replaced late_twice late_folder/ late_deep/er/".split()


def value(key, round=0):
    return f"{key}.{round}.".encode() * 600


def each(call, keys):
    with ThreadPoolExecutor(24) as threads:
        return list(threads.map(call, keys))


def change(late):
    """Gives the removes' answers for the keys that only the absent node has."""
    answers = dict(zip(keys[late + "removed"], each(lambda key: pool.remove(key, 60), keys[late + "removed"])))
    for family in late + "replaced", late + "twice":
        for key, won in zip(keys[family], pool.put_many({key: value(key, 1) for key in keys[family]}, 60, replicas=2)):
            need(won in (True, False), won)
            if won:
                expected[key] = value(key, 1)
    each(lambda key: pool.remove(key, 60), keys[late + "twice"])
    for family in late + "folder/", late + "deep/er/":
        pool.clear(prefix=family, timeout=60)
    for family in "removed", "twice", "folder/", "deep/er/":
        expected.update(dict.fromkeys(keys[late + family]))
    again = each(lambda key: pool.remove(key, 60), [key for key in keys[late + "twice"] + keys[late + "folder/"]])
    wrong.extend(["a remove said true of a key that had been ended"] * sum(again))
    return [answer for key, answer in answers.items() if key in alone]


def read(key, timeout):
    got = outcome(pool.read, key, timeout=timeout)
    if not isinstance(got, Exception) and bytes(got) != expected[key]:
        wrong.append(f"an ended version of {key} was read")
    return got


def keep_reading():
    while not stop.is_set():
        read(random.choice(list(expected)), 0.3)
        time.sleep(0.001)


with Lab(nodes=3, metas=2, etcds=int(has("overflow")), ledger_quota=24 << 20, shards=SHARDS, memory="16MiB" if has("disks") else "64MiB",
         disk="64MiB" * has("disks"), custodians=has("bounce"), shedding=False) as lab:
    pool, other = (rangewell.connect(lab.address, name, timeout=30) for name in "ab")
    keys = {family: [aimed("a", f"{family}{i}", 2, SHARDS) for i in range(EACH * (4 if family == "kept" else 1))] for family in FAMILIES}
    expected, wrong, stop = {key: value(key) for some in keys.values() for key in some}, [], threading.Event()
    for family, some in keys.items():
        need(pool.put_many({key: expected[key] for key in some}, 30, replicas=1, ttl=30 if family == "ttl" else None) == [True] * len(some), "puts failed")
    for i in range(300 * has("disks")):  # They go to the disks.
        other.put(f"filler{i}", bytes(200000), 10, replicas=1)
    time.sleep(6 * has("disks"))
    alone = {key for key, info in zip(expected, pool.stat_many(list(expected), 10)) if list(info.holders) == [lab.listen("node0")]}
    say(f"node0 has the only replica of {len(alone)} of {len(expected)} objects")

    if CONTROL:
        lab.change("cut", lab.between(["node0"]), +1)
    else:
        lab.replace("node0")
    gone = now()
    if has("early"):
        each(lambda key: pool.remove(key, 60), keys["early"])
        expected.update(dict.fromkeys(keys["early"]))
    time.sleep(max(0, gone + 15 - now()))
    say("removes of its objects said", change(""))
    time.sleep(max(0, gone + 625 - now())) if has("slow") else lab.crowd(pool)
    time.sleep(max(16, gone + 33 - now()))
    expected.update(dict.fromkeys(keys["ttl"]))
    for names in [lab.metas] * has("cold") + [[name] for name in lab.metas] * has("rolling"):
        for name in names:
            lab.stop(name, signal.SIGKILL if has("cold") else signal.SIGTERM)
        for name in names:
            lab.start(name)
        need(lab.ready(names, 60), "the meta servers did not start")
        time.sleep(3)
    say("after the lapse they said", answers := change("late_"))
    wrong += ["a remove said false of an object that would have come back"] * answers.count(False) * has("answers")

    if has("overflow"):
        def batches():
            return {line for line in lab.etcdctl("get", "rangewell/tombstones/000", "--prefix", "--keys-only").stdout.split()
                    if "receipts" not in line and line.split("/")[2] in ("0000", "0001")}
        change_keys = [aimed("b", f"absent{i}", 2, SHARDS) for i in range(200)]
        each(lambda key: outcome(other.remove, key, 10), change_keys)
        first, end = batches(), now() + 100
        while first & batches():
            need(now() < end, "the logs did not turn over")
            each(lambda key: outcome(other.remove, key, 10), change_keys)
            time.sleep(0.2)
        say("the logs have turned over")

    readers = [threading.Thread(target=keep_reading, daemon=True) for _ in range(3)]
    for reader in readers:
        reader.start()
    lab.change("cut", lab.between(["node0"]), -1) if CONTROL else lab.bring_back("node0")
    for name in ["node0"] * 5 * has("bounce") + lab.metas * has("rolling"):
        time.sleep(random.uniform(0.1, 1.2))
        lab.stop(name, signal.SIGTERM)
        lab.start(name)
        until(lambda: lab.get(name, "/healthz"), 10)
    time.sleep(25)
    stop.set()
    if has("keep") or has("drop"):
        for reader in readers:
            reader.join()
        each(lambda key: pool.remove(key, 30), keys["kept"][::3])
        expected.update(dict.fromkeys(keys["kept"][::3]))
        need(lab.recover("--keep-unproved" if has("keep") else "--drop-unproved") == 0, "recover failed")
        each(lambda key: pool.remove(key, 30), keys["kept"][1::3])
        expected.update(dict.fromkeys(keys["kept"][1::3]))
        expected.update({key: value(key) for key in keys["early"] if key in alone} if has("keep") else
                        {key: None for key in alone if expected[key] == value(key)})
        need(lab.ready(["node0"]), "it did not join")
        time.sleep(5)
    failed = [key for key, got in zip(expected, each(lambda key: read(key, 5), expected)) if isinstance(got, Exception)]
    lost = [key for key in failed if expected[key] is not None]
    wrong += [f"{key} is listed" for key in pool.keys() if expected[key] is None]
    say("node0 said:", *(line for line in open(lab.file("node0.log")) if "[error]" in line or "dropping" in line))
    finish(wrong or lost, f"{len(wrong)} wrong answers {sorted(set(wrong))[:5]}. {len(lost)} live objects cannot be read {lost[:3]}, "
           f"where it alone had {sum(expected[key] == value(key) for key in alone)}")

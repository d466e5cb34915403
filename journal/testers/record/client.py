"""One client process of load.py. Writes a line for each call: what was sent, and what came back.

An object's bytes are 8-byte words that each name their put and their place, so any range says whose it is.
"""

import gc
import itertools
import json
import os
import random
import sys
import threading
import time

import numpy as np
import rangewell
from shards import aimed

ODD = 0x9E3779B97F4A7C15
INVERSE = pow(ODD, -1, 1 << 64)
now = time.monotonic


def content(put, offset, length):
    first = offset // 8
    words = (np.arange(first, (offset + length + 7) // 8, dtype=np.uint64) + np.uint64(put << 24)) * np.uint64(ODD)
    return words.tobytes()[offset - 8 * first:][:length]


def whose(data, ranges):
    """The put that these bytes came from, or -1 if they are not wholly one put's."""
    skip = -ranges[0][0] % 8
    put = (int.from_bytes(data[skip:skip + 8], "little") * INVERSE % (1 << 64)) >> 24
    return put if bytes(data) == b"".join(content(put, *each) for each in ranges) else -1


def attributes(put):
    return b"%12d" % put * (1 if put % 11 else int(os.environ.get("REPEAT_ATTRIBUTES", 300)))


def each_of(answers, keys):
    return answers if type(answers) is list else [answers] * len(keys)


def key_of(family, number, ns=None, aim=None):
    key = f"u{number % 12}/x{number // 12}" if family == "u" else f"{family}{number}"
    return aimed(ns, key, *aim) if aim else key


def name_of(error):
    return "Invalid" if type(error) is ValueError else type(error).__name__


class Client:
    def __init__(self, folder, number, address, keys, plan):
        self.number, self.plan = number, plan
        self.out = os.open(f"{folder}/client{number}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        self.pools = {ns: rangewell.connect(address, ns, threads=1, timeout=90, **keys) for ns in "abq"}
        self.puts, self.seen, self.views = itertools.count(plan["life"] << 22 | 1), {}, []

    def write(self, op, ns, key, s, e, r, **more):
        line = {"c": self.number, "op": op, "k": f"{ns}/{key}", "s": s, "e": e, "r": r, **more}
        os.write(self.out, (json.dumps(line) + "\n").encode())

    def call(self, function, *arguments, **options):
        s = now()
        try:
            answer = function(*arguments, **options)
        except (rangewell.Error, ValueError) as error:
            answer = error.with_traceback(None)
        return s, now(), answer

    def end(self, op, ns, key, s, e, answer, **more):
        if isinstance(answer, Exception):
            answer, more["why"], more["reason"] = name_of(answer), str(answer)[:200], getattr(answer, "reason", None)
        self.write(op, ns, key, s, e, answer, **more)

    def put(self, rng, ns, keys, timeout, ttl=None, replicas=None):
        items = [(key, next(self.puts), rng.randint(64, rng.choice(self.plan["sizes"]))) for key in keys]
        data = [(key, content(put, 0, size), attributes(put)) for key, put, size in items]
        for key, put, size in items:
            self.write("put", ns, key, now(), None, "Begun", w=put, size=size, ttl=ttl, n=replicas)
        if len(keys) == 1:
            s, e, answers = self.call(self.pools[ns].put, *data[0][:2], timeout, attributes=data[0][2], ttl=ttl,
                                      replicas=replicas)
        else:
            s, e, answers = self.call(self.pools[ns].put_many, data, timeout, ttl=ttl, replicas=replicas)
        for (key, put, size), answer in zip(items, each_of(answers, keys)):
            self.end("put", ns, key, s, e, answer, w=put, size=size, ttl=ttl, n=replicas, to=timeout, batch=items[0][1])

    def remove(self, ns, key, timeout):
        number = next(self.puts)
        self.write("remove", ns, key, now(), None, "Begun", id=number)
        self.end("remove", ns, key, *self.call(self.pools[ns].remove, key, timeout), to=timeout, id=number)

    def clear(self, ns, timeout, prefix=""):
        number = next(self.puts)
        self.write("clear", ns, prefix, now(), None, "Begun", id=number)
        s, e, answer = self.call(self.pools[ns].clear, prefix=prefix or None, timeout=timeout)
        count = answer if type(answer) is int else None
        self.end("clear", ns, prefix, s, e, answer if count is None else "ok", to=timeout, id=number, count=count)

    def pin(self, ns, keys, seconds, timeout):
        numbers = [next(self.puts) for _ in keys]
        for key, number in zip(keys, numbers):
            self.write("pin", ns, key, now(), None, "Begun", id=number, span=seconds)
        s, e, answers = self.call(self.pools[ns].pin, keys, seconds, timeout=timeout)
        for key, number, answer in zip(keys, numbers, each_of(answers, keys)):
            self.end("pin", ns, key, s, e, answer, to=timeout, id=number, span=seconds)

    def prefetch(self, ns, keys, timeout):
        s, e, answers = self.call(self.pools[ns].prefetch, keys, timeout=timeout)
        for key, answer in zip(keys, each_of(answers, keys)):
            self.end("prefetch", ns, key, s, e, answer, to=timeout)

    def explain(self, ns, keys, timeout):
        s, e, answers = self.call(self.pools[ns].explain_many, keys, timeout)
        for key, x in zip(keys, each_of(answers, keys)):
            if isinstance(x, Exception):
                self.end("explain", ns, key, s, e, x, to=timeout)
            elif x.present:
                self.end("explain", ns, key, s, e, True, to=timeout, size=x.size, tiers=x.tiers, pinned=x.pinned_for, left=x.ttl)
            else:
                self.end("explain", ns, key, s, e, "Miss", to=timeout, reason=x.reason, gone=x.gone_for)

    def ranges(self, rng, ns, key):
        size = self.seen.get((ns, key), (64,))[0] if rng.random() < 0.7 else 64
        result = []
        for _ in range(rng.choice([1, 2, 5, 20])):
            length = rng.randint(0 if result else 16, min(size, rng.choice([64, 5000, 100000])))
            result.append((rng.randint(0, size - length), length))
        return result

    def read(self, rng, ns, key, timeout, whole=False, fast=False, named=False):
        version = self.seen.get((ns, key), (0, None))[1] if named else None
        ranges = None if whole else self.ranges(rng, ns, key)
        s, e, answer = self.call(self.pools[ns].read, key, ranges, timeout=timeout, fail_fast=fast, version=version)
        more = {"to": timeout, "ff": fast, "named": version, "need": ranges and max(a + b for a, b in ranges)}
        if not isinstance(answer, Exception):
            more.update(w=whose(answer, ranges or [(0, len(answer))]), size=len(answer) if whole else None)
            answer = "ok"
        self.end("read", ns, key, s, e, answer, **more)
        return name_of(answer)

    def read_many(self, rng, ns, keys, timeout):
        wanted = [(key, self.ranges(rng, ns, key)) for key in keys]
        reads = [rangewell.ObjectRead(key, r, bytearray(sum(b for _, b in r))) for key, r in wanted]
        final = {}
        s, e, answer = self.call(self.pools[ns].read_many, reads, timeout=timeout,
                                 on_progress=lambda i, n: final.setdefault(i, bytes(reads[i].into[:n])))
        after = [bytes(read.into) for read in reads]
        failed = isinstance(answer, Exception)
        if failed:
            time.sleep(0.1)
        self.end("read_many", ns, "", s, e, answer if failed else "ok", to=timeout, keys=keys,
                 touched=after != [bytes(read.into) for read in reads],
                 unfinal=any(not after[i].startswith(part) for i, part in final.items()),
                 ws=[whose(read.into, read.ranges) for read in reads[:getattr(answer, "complete_objects", 0) if failed else None]])

    def view(self, rng, ns, key, timeout):
        ranges = self.ranges(rng, ns, key)[:1]
        s, e, view = self.call(self.pools[ns].view, key, ranges, timeout=timeout)
        if isinstance(view, Exception):
            return self.end("view", ns, key, s, e, view, to=timeout, need=sum(ranges[0]))
        put = whose(b"".join(view.buffers()), ranges)
        self.end("view", ns, key, s, e, "ok", to=timeout, w=put, v=view.version)
        self.views.append((ns, key, view, ranges, put, e))
        if len(self.views) > 6:
            self.release()

    def release(self):
        ns, key, view, ranges, put, since = self.views.pop(0)
        self.write("release", ns, key, since, now(), whose(b"".join(view.buffers()), ranges) == put)
        view.release()

    def stat(self, ns, keys, timeout, fast=False):
        s, e, answers = self.call(self.pools[ns].stat_each, keys, timeout, fail_fast=fast)
        for key, info in zip(keys, each_of(answers, keys)):
            if isinstance(info, Exception):
                self.end("stat", ns, key, s, e, info, to=timeout, ff=fast)
                continue
            put = int(info.attributes[:12])
            self.seen[ns, key] = (info.size, info.version)
            self.end("stat", ns, key, s, e, "ok", to=timeout, ff=fast, size=info.size, v=info.version,
                     w=put if attributes(put) == info.attributes else -1, holders=info.holders)

    def list(self, ns, prefix, timeout):
        s, e, answer = self.call(lambda: [*self.pools[ns].keys(prefix, timeout)])
        failed = isinstance(answer, Exception)
        self.end("list", ns, prefix, s, e, answer if failed else "ok", keys=None if failed else answer)

    def key(self, rng, families="hwwccu"):
        """h: fought over. w: now and then removed. c: never removed. t: has a ttl. u: in folders, which are cleared.
        p: pinned, unpinned and removed. k: pinned, and otherwise left alone. r: read all the time."""
        family = rng.choice(families)
        return key_of(family, int(self.plan["keys"][family] * rng.random() ** (1 if family in "pk" else 2.5)), rng.ns, self.plan.get("aim"))

    def step(self, rng, job):
        ns, x = rng.choice("aaaabbq"), rng.random()
        rng.ns = ns = "a" if self.plan.get("relays") else ns
        if self.plan["lulls"] and now() % 45 > 18:  # Nobody puts, pins or removes, so nothing has a reason to go.
            if job == "keep":
                return self.prefetch(ns, [self.key(rng, "ccwu") for _ in range(4)], 3)
            if job == "hot":
                return self.read(rng, "a", f"r{self.number}", 0.3, True)
            job = "read"
        timeout = rng.choice([0.002, 0.02, 0.3, 1, 1, 3, 3])
        if job == "put":
            timeout = rng.choice([timeout, timeout, 6, 15])
            ttl = rng.uniform(0.2, 25) if rng.random() < 0.2 else None
            keys = [self.key(rng, "tth" if ttl else "hwwccu") for _ in range(1 if x < 0.85 else rng.randint(2, 16))]
            self.put(rng, ns, keys + keys[:1] * (x > 0.95), timeout, ttl, rng.choice([None] * 5 + [1, 1, 2, 3]))
            if rng.random() < 0.7:
                self.stat(ns, keys, 0.3)
        elif job == "remove":
            key = self.key(rng, "hhhhhhwwwwttuup")
            self.remove(ns, key, rng.choice([timeout, 15]))
            if x < 0.3:
                self.put(rng, ns, [key], timeout)
            self.read(rng, ns, key, 0.3) if rng.random() < 0.7 else self.explain(ns, [key], 0.3)
        elif job == "keep":
            keys = [self.key(rng, "ppkkht") for _ in range(rng.choice([1, 1, 1, 4]))]
            timeout = rng.choice([timeout, 3, 15])
            if x < 0.45:
                if x < 0.35:
                    self.put(rng, ns, keys, 3, replicas=rng.choice([None, None, 1, 2]))
                self.pin(ns, keys, rng.choice([0.5, 3, 10, 25, 60, 200]), timeout)
            elif x < 0.55:
                keys = [self.key(rng, "ppph")]
                self.pin(ns, keys, 0, 15)
            elif x < 0.7:
                keys = [self.key(rng, "hwcck") for _ in keys]
                self.prefetch(ns, keys, timeout)
            else:
                keys += [self.key(rng, "hwctupk") for _ in range(6)]
            self.explain(ns, keys, rng.choice([0.3, 1, 3]))
        elif job == "hot":
            key = f"r{self.number}"
            if self.read(rng, "a", key, 0.3, True) == "Miss":
                self.put(rng, "a", [key], 1)
        elif job == "clear":
            time.sleep(rng.uniform(0, 2))
            if x < self.plan["clears"]:
                prefix = rng.choice(["u{}/", "u{}/", "u{}/x1", "u{}/x", "u{}", "w1{}", "p{}"]).format(rng.randrange(12))
                self.clear(ns, rng.choice([0.01, 0.5, 20, 20]), prefix)
                self.stat(ns, [prefix + str(i) for i in range(3)] + [prefix + "x0"], 0.3)
        elif job == "manage":
            time.sleep(rng.uniform(0, 1))
            if x < self.plan["clears"] / 20:
                self.clear("b", rng.choice([0.01, 0.5, 20, 20]))
            self.list(ns, rng.choice(self.plan.get("prefixes", ["", "", "h", "w1", "t", "u1"])), 5)
        elif self.plan.get("relays") and x < 0.8:
            self.read(rng, ns, self.key(rng, "hhhwt"), rng.choice([0.3, 1]), x < 0.4)
        else:
            key = self.key(rng, "hhwwcctu")
            if x < 0.6:
                self.read(rng, ns, key, timeout, x < 0.15, rng.random() < 0.25, rng.random() < 0.1)
            elif x < 0.75:
                self.stat(ns, [key] + [self.key(rng, "hwct") for _ in range(rng.choice([0, 0, 6]))], timeout, x < 0.64)
            elif x < 0.88:
                self.read_many(rng, ns, [key, self.key(rng), key], timeout)
            elif x < 0.96:
                self.view(rng, ns, key, timeout)
            elif x < 0.963 + 0.03 * self.plan["crowd"]:  # This makes relays.
                for _ in range(100):
                    self.read(rng, ns, key, 0.05, True)
            else:
                self.pools[ns].touch([key, self.key(rng)])

    def work(self, job, seed, stop):
        rng = random.Random(seed)
        while not os.path.exists(stop):
            pause = self.plan["pause"][job] * rng.choice([0.2, 1, 1, 1 if job == "hot" else 3])  # Bursts and lulls.
            for _ in range(5):
                self.step(rng, job)
                time.sleep(pause * rng.random() * 2)
                if job != "read" and os.path.exists(stop):
                    return


def main():
    folder, number, address, keys, plan = json.loads(sys.argv[1])
    client = Client(folder, number, address, keys, plan)
    for ns, (family, count) in itertools.product("abq", plan["keys"].items()):  # Finding the names takes a while.
        for number in range(count):
            key_of(family, number, ns, plan.get("aim"))
    gc.freeze()
    jobs = ["put"] * 5 + ["remove"] * 4 + ["read"] * plan.get("readers", 4) + ["keep"] * 3 + ["manage", "clear", "hot"]
    threads = [threading.Thread(target=client.work, args=(job, f"{plan['seed']}.{plan['life']}.{i}", f"{folder}/stop"))
               for i, job in enumerate(jobs)]
    for thread in threads:
        thread.start()
    while any(thread.is_alive() for thread in threads):  # A thread that only sleeps shows when X4 does not hold.
        s = now()
        time.sleep(0.01)
        if now() - s > 0.025:
            client.write("stall", "", "", s, now(), "ok")
    while client.views:
        client.release()


if __name__ == "__main__":
    main()

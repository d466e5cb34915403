"""Holds a record of load.py against the promises. usage: check.py FOLDER... [-v] [--strict] | check.py FOLDER --key NS/KEY [FROM TO]

All times are one machine's CLOCK_MONOTONIC. A call is taken to act at any moment between its start and its end, and
a failed change at any later time, so each violation holds whatever the order was. Exits 1 if there is any.
"""

import collections
import json
import re
import sys
import types
from pathlib import Path

import keeping
import model
from spans import INF, MAYBE, meets, merged

D = collections.defaultdict
ONE_FAULT = {"kill_node": "F1", "term_node": "F2", "pause_node": "F3", "cut_node": "F3", "kill_meta": "F7", "pause_meta": "F7",
             "cut_meta": "F7", "term_meta": "F9", "one_link": "F10", "etcd": "F11", "quorum": "F12", "drain": "O6", "rolling": "O7",
             "resize": "R1", "reboot": "F3", "lease_pause": "F3", "crash_loop": "F1", "move": "F1", "move_meta": "F7"}

WAITS = {"kill_node": 11, "term_node": 11, "pause_node": 24, "cut_node": 24, "reboot": 24, "lease_pause": 24, "kill_meta": 3.5, "pause_meta": 3.5,
         "cut_meta": 3.5, "term_meta": 0, "etcd": 1, "one_link": 16, "drain": 0, "resize": 0}


def lines(path):
    return [json.loads(line) for line in path.read_text().splitlines() if line.endswith("}")]


def load(folder):
    folder = Path(folder)
    calls = [line for path in folder.glob("client*.jsonl") for line in lines(path)]
    ended = {c.get("id") or c["w"] for c in calls if c["op"] in ("put", "remove", "clear", "pin") and c["e"]}
    calls = [c if c["e"] else {**c, "e": INF} for c in calls if c["e"] or (c.get("id") or c["w"]) not in ended]
    events = [{**line, "node": path.stem} for path in folder.glob("*.replicas") for line in lines(path) if line["key"][0] not in "zf"]
    notes = lines(folder / "faults.jsonl")
    calls += [{"c": 9, "op": "clear", "k": f"{ns}/", "s": n["began"], "e": n["t"], "r": "Timeout" if n["code"] else "ok", "id": -i, "count": None}
              for i, n in enumerate(notes) if n["what"] == "replace" for ns in "abq"]
    return calls, sorted(events, key=lambda x: x["monotonic"]), notes


class Story(types.SimpleNamespace):
    """One key. `live`: the puts that may have taken effect, by number. For those numbers, `sure`: when it was surely stored,
    `safe`: until when nothing can have ended it, `dead`: from when it has surely ended, and `version`. `held`: see `holdings`."""


class Check:
    def __init__(self, calls, events, notes):
        self.calls, self.events, self.notes, self.pool = calls, events, notes, notes[0]
        self.judged, self.broken = collections.Counter(), D(list)
        self.charges, self.room, self.stories, self.budgets = [], model.Room(self), {}, {}
        self.at = {n["what"]: n for n in notes}
        self.read_faults()
        self.by_key, self.logged, self.clears, self.lists = D(list), D(list), D(list), D(list)
        for event in events:
            self.logged[event["key"]].append(event)
        for c in calls:
            ns = c["k"].split("/")[0]
            if c["op"] == "clear":
                self.clears[ns].append(c)
            elif c["op"] == "list" and c["r"] == "ok":
                c["set"] = {f"{ns}/{key}" for key in c["keys"]}
                self.lists[ns].append(c)
                self.judge("G17", "a listing repeats a key", len(c["set"]) == len(c["keys"]), c)
                self.judge("G17", "a listed key lacks the prefix", all(k.startswith(c["k"]) for k in c["set"]), c)
                for key in c["set"]:
                    self.by_key[key]
            elif c["op"] == "read_many":
                self.judge("G8", "buffers touched after the call", not c["touched"], c)
                self.judge("G4", "announced bytes changed", not c["unfinal"], c)
                if len(c["ws"]) == 3:
                    self.judge("G4", "one read gave two versions of a key", c["ws"][0] == c["ws"][2], c)
                for key, w in zip(c["keys"], c["ws"]):
                    self.by_key[f"{ns}/{key}"].append({**c, "k": f"{ns}/{key}", "op": "read", "r": "ok", "w": w})
            elif c["op"] == "release":
                self.judge("M2", "a view's bytes changed", c["r"], c)
            elif c["op"] not in ("stall", "list"):
                self.by_key[c["k"]].append(c)
        for key, each in self.by_key.items():
            self.check_key(key, each)
        self.room.judge()
        self.check_clears()
        self.check_calls()
        self.check_quota()
        self.check_end()

    def judge(self, promise, symptom, kept, call=None, **more):
        self.judged[promise] += 1
        if not kept:
            shown = {k: round(v, 3) if type(v) is float and v != INF else v for k, v in {**(call or {}), **more}.items()
                     if v is not None and k not in ("keys", "set", "status")}
            self.broken[promise, symptom].append(shown)

    def read_faults(self):
        """silent: when no meta server can have heard a node. trouble: when anything was wrong with it."""
        silent, trouble, since, metas = D(list), D(list), {}, self.pool["metas"]
        self.emptied, self.drains, self.starts, spans = D(list), D(list), D(list), D(list)
        spoiled, deaf, self.resizes, self.sizes, self.unreached = D(list), D(list), D(list), D(list), D(list)
        self.ordered = D(list)  # When `recover` was told to drop a node's replicas.

        def state(table, name, why, on, t):
            if on and (name, why) not in since:
                table[name].append(since.setdefault((name, why), [t, INF]))
            elif not on and (name, why) in since:
                since.pop((name, why))[1] = t

        for n in self.notes:
            name, what, t = n.get("name"), n["what"], n["t"]
            if what in ("start", "pause", "resume") or what == "stop" and not name.startswith("client"):
                for table, why in (silent, "s"), (trouble, "t"):
                    state(table, name, why, what in ("stop", "pause"), n.get("began", t))
            if what == "start":
                self.starts[name].append(t)
                self.sizes[name].append((t, t, int(n["memory"][:-3]) << 20, True))
            if what == "resize":
                self.resizes[name].append((n["began"], t + 1))
                self.sizes[name].append((n["began"], t, int(n["memory"][:-3]) << 20, n["code"] == 0))
            if what == "replace":
                trouble["ledger"].append([n["began"], t])
            if what == "ledger":
                state(trouble, "ledger", "l", n["how"] != "own", t)
            if what == "recover" and n["order"]:
                for address in set(re.findall(r"^  (\S+): \d+ replica", n["said"], re.M)):
                    self.ordered[self.node_at(address)].append((n["began"], t + 5))
            if what == "recover" and n["code"] == 0:
                state(trouble, "ledger", "l", False, t)
            if what == "stop":
                if not (self.pool["custodians"] and n["by"] == 15):
                    self.emptied[name].append((n["began"], t))
                if name[:4] in ("node", "meta", "cust"):
                    self.judge("B9", "a server crashed", not n["died"] and n["code"] in (0, -9, -15), n)
                if name.startswith("client"):
                    self.judge("C1", "a client crashed or hung", n["code"] == 0 or "calm" in self.at and t < self.at["calm"]["t"] and not n["died"], n)
                if n["by"] == 15 and name[:4] in ("meta", "node"):
                    self.judge("O7", f"a {name[:4]} took over 5 s to stop", t - n["began"] < 5.2, n)
            if what in ("drain", "undrain"):
                state(self.drains, name, "d", what == "drain", t)
            if what == "links":
                links = {tuple(link) for link in n["links"]}
                state(trouble, "links", n["kind"], bool(links), n["began"] if links else t)
                for node in self.pool["domain"]:
                    off = [(node, m) in links or (m, node) in links for m in metas]
                    state(self.unreached, node, "u" + n["kind"], any(node in link for link in links), n["began"] if any(off) else t)
                    if n["kind"] == "walled" or "--strict" in sys.argv and n["kind"] not in ("cut", "narrow"):
                        continue  # The meta servers still hear it, so it excuses no miss.
                    state(spoiled, node, "s" + n["kind"], any(off), n["began"] if any(off) else t)
                    for m, lost in zip(metas, off):  # A server that is itself cut off cannot say whom it hears.
                        lost |= any((m, o) in links or (o, m) in links for o in metas + self.pool["etcds"])
                        state(deaf, (node, m), n["kind"], lost, n["began"] if lost else t)
            if what in ("fault", "healed") and n["names"] not in (["drain"], ["ledger"]):
                state(spans, n["kind"], str(n["names"]), what == "fault", t)
            if what == "harness_error":
                self.judge("harness", "error", False, n)
        self.trouble = merged([(a, b + 15) for name, each in [*trouble.items(), *self.drains.items()] for a, b in each], 0)
        self.paused = trouble
        self.meta_trouble = merged([(a, b + 5) for name, each in trouble.items() if name[:4] not in ("node", "clie") for a, b in each], 0)
        self.resizes_all = [span for each in self.resizes.values() for span in each]
        spans["halt"] = trouble["ledger"]
        self.faults = [(kind, a, b) for kind, each in spans.items() for a, b in (merged(each, 1) if kind == "rolling" else each)]
        # A node needs a moment to redial and be attached again. One that misses some servers is silent if the others fail.
        for node, each in spoiled.items():
            for m in metas:
                unheard = merged([(a, b + 4) for a, b in deaf[node, m] + trouble[m]], 0)
                each = [(max(a, c), min(b, d)) for a, b in each for c, d in unheard if max(a, c) < min(b, d)]
            silent[node] += each
        self.silent = {node: merged([(a, b + 4) for a, b in silent[node]], 0) for node in self.pool["domain"]}
        self.mishaps = [n for n in self.notes if n["what"] in ("forget", "drives")]

    def node_at(self, address):
        return next((node for node, listen in self.pool["listen"].items() if listen.split(":")[0] == address.split(":")[0]), address)

    def has_quota(self, key):
        return key.split("/")[0] == self.at.get("quota", {}).get("ns")

    def refusals(self, key):
        """When the key's namespace may have been at its budget for pins."""
        ns = key.split("/")[0] + "/"
        if ns not in self.budgets:
            self.budgets[ns] = merged([(c["s"] - 15, c["e"] + 60) for c in self.calls if (c["op"], c["r"]) == ("pin", "Busy") and c["k"].startswith(ns)], 0)
        return self.budgets[ns]

    def trouble_of(self, node):
        return self.silent.get(node, []) + self.unreached[node] + self.meta_trouble

    def was_emptied(self, node, s, e):
        return meets(self.emptied[node], s, e)

    def may_have_lost(self, node, s, e):
        """Whether what it had at `s` may be a miss at `e`, if it has evicted nothing."""
        return meets(self.emptied[node] + self.ordered[node], s, e) or any(a + 9.5 <= e and e - 15 <= b and b - a >= 10 for a, b in self.silent[node])

    def resizing(self, node, t):
        return meets(self.resizes[node] if node else self.resizes_all, t, t)

    def least_memory(self, node, t):
        least = INF
        for began, ended, size, done in sorted(self.sizes[node]):
            if began <= t:
                least = size if done and ended < t - 2 else min(least, size)
        return least

    def logged_cause(self, key, node, t):
        return next(x.get("cause") for x in self.logged[key] if (x["node"], x["monotonic"]) == (node, t))

    def holdings(self, key):
        """For each version, [node, from, until, how it ended, cause] of each replica, by the nodes' logs."""
        result, held = D(list), {}
        for x in self.logged[key]:
            node, t, place = x["node"], x["monotonic"], (x["node"], x["version"])
            last = held.get(place)
            if x["event"] in ("published", "recovered"):
                if last and last[3] == "lost" and x["event"] == "recovered" and not self.tampered(node, last[1], t):
                    last[2:4] = next((max(a, t) for a, b in self.emptied[node] if b >= t), INF), "lost"  # It had a disk copy.
                    last[4] = None
                elif not last or last[2] < t:
                    end = next((max(a, t) for a, b in self.emptied[node] if b >= t), INF)
                    result[x["version"]].append(held.__setitem__(place, [node, t, end, "lost", x.get("cause")]) or held[place])
            elif last and (last[2] >= t or last[3] == "lost" and any(a <= last[2] and t <= b for a, b in self.emptied[node])):
                last[2:4] = t, x["event"]
            else:  # It was found on a disk, and went before it was readable.
                result[x["version"]].append([node, t, t, x["event"], "disk"])
        return result

    def tampered(self, node, s, e):
        """Whether the node was given other drives meanwhile. Its log does not say what went with the old ones."""
        return any(n["what"] == "drives" and n["name"] == node and s < n["t"] < e for n in self.mishaps)

    def faults_at(self, s, e):
        return sorted(kind for kind, a, b in self.faults if a <= e and s <= b + 4)

    def mishap(self, node, t):
        kinds = {n.get("how", n["what"]) for n in self.mishaps
                 if n["t"] < t and (n["what"] != "drives" or node in (n["name"], None)) and t - n["t"] < 90}
        return f" (after {'/'.join(sorted(kinds))})" if kinds else ""

    def check_key(self, key, calls):
        ns = key.split("/")[0]
        puts = {c["w"]: c for c in calls if c["op"] == "put"}
        seen = [c for c in calls if c["op"] in ("read", "stat", "view") and c["r"] == "ok"]
        removes = [c for c in calls if c["op"] == "remove" and c["r"] in (True, False, *MAYBE)]
        enders = removes + [c for c in self.clears[ns] if c["r"] != "Invalid" and key.startswith(c["k"])]
        held, version, sure, last = self.holdings(key), {}, {w: p["e"] for w, p in puts.items() if p["r"] is True}, {}
        for c in seen:
            p = puts.get(c["w"])
            self.judge("B2/G4", "bytes that no put of the key wrote", p and p["s"] < c["e"] and c.get("size") in (None, p["size"]), c)
            if p:
                self.judge("G2/A1", f"a put that ended as {p['r']} took effect", p["r"] in (True, *MAYBE), c, put_why=p.get("why"))
                sure[c["w"]] = min(sure.get(c["w"], INF), c["e"])
                last[c["w"]] = max(last.get(c["w"], 0), c["s"])
                if v := c.get("v") or c.get("named"):
                    self.judge("C5", "one put has two versions", version.setdefault(c["w"], v) == v, c)
        self.judge("C5", "two puts share a version", len(set(version.values())) == len(version), k=key)
        live = {w: p for w, p in puts.items() if p["r"] in (True, *MAYBE) or w in sure}
        for v in set(held) - set(version.values()):  # A version that only one put can have made.
            born = min(h[1] for h in held[v])
            near = [w for w, p in puts.items() if p["s"] < born and (born < p["e"] or p["r"] in MAYBE and w not in version)]
            makers = [w for w in near if w in live and w not in version]
            self.judge("G2/A1", "a version was published that no true or doubtful put made", makers, k=key, v=v, s=born,
                       near=[puts[w]["r"] for w in near])
            if len(makers) == 1 and len(near) == 1:
                version[makers[0]] = v
        dead = {}  # From then on, no call may find that put.
        for w, p in live.items():
            t = sure.get(w, INF)
            ends = [(c["e"], "G19" if c["op"] == "clear" else "G5/G7") for c in enders if c["s"] > t and c["r"] in (True, False, "ok")]
            ends += [(q["e"], "G5/G7") for q in live.values() if q["r"] is True and q["s"] > t]
            ends += [(t + p["ttl"] + 2, "G18/L2")] if p["ttl"] else []
            dead[w] = min(ends, default=(INF, "G5/G7"))
        for c in seen:
            if c["w"] in dead:
                self.judge(dead[c["w"]][1], "an ended version was read", c["s"] <= dead[c["w"]][0], c, ended=dead[c["w"]][0])
        order = sorted(last, key=sure.get)
        for i, a in enumerate(order):
            for b in order[i + 1:i + 4]:
                self.judge("G2", "two versions were read by turns", not (last[a] > sure[b] and last[b] > sure[a]), k=key, a=a, b=b, s=last[a])

        def first_end(w):
            """No call or ttl can have ended it before this."""
            p = live[w]
            return min([c["s"] for c in enders if c["e"] > p["s"]] + [p["s"] + (p["ttl"] or INF)])

        safe = {w: first_end(w) for w in sure}
        absent = [(c, "G6/B3", "a miss") for c in calls if c["r"] == "Miss" and c["op"] != "put"]
        absent += [(c, "G2", "a true put") for c in puts.values() if c["r"] is True]
        present = [(c, "G2", "a false put") for c in puts.values() if c["r"] is False]
        present += [(c, "G7", "a true remove") for c in removes if c["r"] is True]
        present += [(c, "G5/G7", f"a true {c['op']}") for c in calls if c["op"] in ("pin", "prefetch", "explain") and c["r"] is True]
        story = self.stories[key] = Story(key=key, calls=calls, live=live, sure=sure, safe=safe, dead=dead, version=version, held=held,
                                          enders=enders, unnamed=set(held) - set(version.values()))
        for part in keeping.check_reasons, keeping.check_pins, model.check_survival:
            part(self, story)
        self.room.note(story)
        for c in self.lists[ns]:
            if key.startswith(c["k"]):
                if key in c["set"]:
                    present.append((c, "G17", "a listed key"))
                elif sure:
                    absent.append((c, "G17", "a listing lacks a key"))
        for c, promise, what in present:
            self.judge(promise, f"{what}, though every version had ended",
                       any(p is not c and p["s"] <= c["e"] and dead[w][0] >= c["s"] for w, p in live.items()), c, k=key)
        for c in calls:
            if c["r"] == "Invalid" and c["op"] != "put":
                self.judge("G5/G7", "a read was invalid by the size of an ended version", any(
                    p["s"] < c["e"] and dead[w][0] >= c["s"] and p["size"] < (c.get("need") or 0) for w, p in live.items()), c)
            if c["op"] == "remove" and c["r"] is False:
                others = [x for x in enders if x is not c]
                for w in sure:
                    if sure[w] < c["s"] == safe[w] and not any(x["s"] < c["e"] and x["e"] > live[w]["s"] for x in others) \
                            and live[w]["s"] + (live[w]["ttl"] or INF) > c["e"]:
                        took = [h for h in held.get(version.get(w), []) if h[3] == "dropped" and h[1] < c["s"] < h[2] < c["e"]
                                and not meets(self.silent[h[0]], c["s"], c["e"])]
                        self.judge("G7", "a remove took an object and said false", not took, c)
        for c, promise, what in absent:
            self.judged[promise] += 1
            for w in sure:
                if sure[w] < c["s"] and c["e"] < safe[w] and w in version and c.get("named") in (None, version[w]):
                    there = [h for h in held[version[w]] if h[1] < c["s"] and h[4] != "disk"]
                    able = [h for h in there if self.keeps(h, c) and not any(a + 9.5 <= c["e"] and c["s"] <= b and b - a >= 10 for a, b in self.silent[h[0]])]
                    # A put that replaced it is judged in its own right.
                    if able and not any(p is not c and x != w and p["s"] < c["e"] and (p["e"] > live[w]["s"]) and
                                        (x in sure or x in version) for x, p in live.items()):
                        self.judged[promise] -= 1
                        back = all(meets(self.silent[h[0]], c["s"], c["s"]) for h in able)
                        self.judge(promise, f"{what}, though a holder {'that was briefly away ' * back}has the object" + self.mishap(able[0][0], c["e"]),
                                   False, c, k=key, old=w, holders=[h[0] for h in able])
        for c in calls:  # One fault at a time must not fail a read that has a sound holder.
            if c["op"] in ("read", "stat") and c["to"] >= 1 and not c.get("ff") and c["r"] in ("ok", "Busy", *MAYBE):
                if len(faults := self.faults_at(c["s"], c["e"])) > 1 or faults and (faults[0] not in ONE_FAULT or len(self.pool["metas"]) == 1):
                    continue
                if faults == ["cut_node"] and c["c"] in (1, 2) and meets(self.silent[f"node{c['c'] - 1}"], c["s"], c["e"]):
                    continue  # The client's own host is the one that is cut off.
                promise = ONE_FAULT[faults[0]] if faults else "B3"
                if c["r"] == "ok" or any(sure[w] < c["s"] and c["e"] < min(safe[w], dead[w][0]) and w in version
                                         and (c.get("need") or 0) <= live[w]["size"] and c.get("named") in (None, version[w]) and any(
                        h[1] < c["s"] and self.keeps(h, c) and (faults == ["rolling"] or not meets(self.silent[h[0]], c["s"], c["e"]))
                        for h in held[version[w]]) for w in sure):
                    self.judge(promise, f"{c['r']}, though a holder is sound, during {faults}", c["r"] == "ok", c)
        for v, each in held.items() if ns == self.at.get("quota", {}).get("ns") else ():
            makers = [p for w, p in live.items() if version.get(w) == v] or list(live.values())
            size, most = max(p["size"] for p in makers), max(p["n"] or self.pool["replicas"] for p in makers)
            for h in each:
                self.charges += [(h[1], v, +1, size, most, None), (h[2], v, -1, size, most, h[3] == "evicted" and key)]
        takers = D(set)
        for w in sure:
            p, each = live[w], held.get(version.get(w), [])
            if p["r"] is True and w in version:
                domains = {self.pool["domain"][h[0]] for h in each if h[1] <= p["e"]}
                self.judge("B1/G1", "a true put had too few replicas", len(domains) >= (p["n"] or self.pool["replicas"]), p, had=len(domains))
            for h in each:
                node, _, t, how, cause = h
                others = [o for o in each if o is not h and o[1] <= t < o[2]]
                if meets(self.ordered[node], t, t):
                    continue
                if how == "expired":
                    self.judge("G18/L2", "expired early", p["ttl"] and t >= p["s"] + p["ttl"], p, at=t, node=node)
                if how == "damaged":
                    self.judge("F6", "a sound replica was called damaged" + self.mishap(node, t), False, k=key, s=t, node=node)
                if cause in ("disk", None):  # A replica that a starting node disowns is logged as evicted.
                    self.judge("D5/D6", "a live object on a sound disk was discarded at the start" + self.mishap(node, t),
                               (how, cause) != ("evicted", "disk") or t > min(safe[w], dead[w][0]), k=key, s=t, node=node)
                if cause is None and how == "lost" and t < self.at.get("calm", {}).get("t", 0) and not self.tampered(node, h[1], t + 30):
                    promoted = sum({"read": 1, "pin": 3, "prefetch": 3}.get(c["op"], 0) for c in calls if h[1] - 200 * (c["op"] == "pin") < c["s"] < t) > 2
                    self.judge("D5/D6", "an object that was on a disk is not there after the next start" + self.mishap(node, t + 30),
                               promoted or min(safe[w], dead[w][0]) < t + 60 or any(o[0] == node and o[1] > t for o in each), k=key, s=t, node=node)
                if how in ("evicted", "shed") and not self.resizing(node, t):
                    self.judge("Q1", "evicted from a pool with room", self.pool["full"] or ns == self.at.get("quota", {}).get("ns"), k=key, s=t, node=node)
                if how == "shed":
                    self.judge("G13", "shed though it must keep all replicas", not p["n"] and self.pool["shedding"], k=key, s=t, node=node)
                    self.judge("G14", "the last copy was shed", t > safe[w] or any(o is not h and o[1] <= t < o[2] + 1 and not (o[3] == "shed" and o[2] <= t) for o in each), k=key, s=t, node=node)
                if how == "dropped":
                    replaced = any(x != w and q["s"] < t and (q["e"] > p["s"] or q["r"] in MAYBE) and (x in sure or x in version) and
                                   sure.get(x, INF) > p["s"] for x, q in live.items())
                    if t < safe[w] and not replaced:
                        if meets([(a, b + 5) for a, b in self.drains[node]], t, t):
                            self.judge("O6", "a drain dropped the last copy", any(o is not h and o[1] <= t < o[2] + 0.05 for o in each), k=key, s=t, node=node)
                        elif self.resizing(node, t):
                            self.judge("G23", "a resize dropped the last copy", any(o is not h and o[1] <= t < o[2] + 0.05 for o in each), k=key, s=t, node=node)
                        else:
                            tried = any(q["s"] < t and q["e"] > p["s"] and x != w for x, q in puts.items() if q["r"] is not False)
                            self.judge("G10/K1/D5", f"{'a' if others else 'the last'} replica{' on a disk' * (cause == 'disk')} was dropped, though nothing ended the object"
                                       + " (a put of it had failed)" * tried + self.mishap(node, t), False, k=key, s=t, node=node, w=w)
                    else:
                        self.judged["G10/K1/D5"] += 1
                        could = [c for c in enders if c["s"] < t and c["e"] > p["s"]]
                        if len(could) == 1 and could[0]["op"] == "remove" and not replaced and not p["ttl"] and cause != "disk" \
                                and not meets(self.silent[node] + self.drains[node] + self.resizes[node], could[0]["s"] - 5, t):
                            takers[could[0]["id"]].add(w)
        for number, taken in takers.items():
            self.judge("G7", "one remove took two versions", len(taken) == 1, k=key, id=number, taken=sorted(taken))
        batches = D(list)
        for w in sorted(puts):
            batches[puts[w].get("batch", w)].append(puts[w])
        for each in batches.values():
            for p in each[1:]:
                self.judge("C3", f"a later repeat in a put_many won, and the first was {each[0]['r']}", p["r"] is not True or each[0]["r"] in MAYBE
                           or any(c["s"] < p["e"] and p["s"] < c["e"] + 15 for c in enders) or any(p["s"] - 1 < h[2] < p["e"] + 1 for v in held.values() for h in v), p)
        for c in seen:  # The last sweep, long after the faults.
            if c["c"] == 0 and c["op"] == "stat" and c["w"] in puts and not puts[c["w"]]["ttl"]:
                each = held[c["v"]]
                ever, throughout = ({self.pool["listen"][h[0]] for h in each if h[1] < a and b < h[2]} for a, b in ((c["e"], c["s"] - 3), (c["s"] - 3, c["e"])))
                self.judge("G13", "stat names a node that has no replica", set(c["holders"]) <= ever, c, logs=sorted(ever))
                self.judge("G13", "stat leaves a holder out", throughout <= set(c["holders"]), c, logs=sorted(throughout))
                if not self.pool["full"] and not any(h[3] in ("evicted", "shed") for h in each):
                    self.judge("G11", "lost replicas were not rebuilt", len(ever) >= (puts[c["w"]]["n"] or self.pool["replicas"]), c)

    def keeps(self, holding, call):
        """Whether the replica stands in the way of a miss throughout the call."""
        node, since, end, how, _ = holding
        if self.tampered(node, since, call["e"]):
            return False
        return end > call["e"] or call["op"] == "put" and how == "dropped" and end > call["s"] and not meets(self.drains[node] + self.resizes[node], call["s"], call["e"])

    def check_clears(self):
        for c in (c for each in self.clears.values() for c in each if c["r"] == "ok" and c["count"] is not None):
            stories = [k for key, k in self.stories.items() if key.startswith(c["k"])]
            most = sum(p["s"] < c["e"] and k.dead[w][0] >= c["s"] for k in stories for w, p in k.live.items())
            least = sum(t < c["s"] == k.safe[w] and not k.live[w]["ttl"] and not any(x is not c and x["s"] < c["e"] and x["e"] > t for x in k.enders)
                        and any(h[1] < c["s"] < h[2] and h[3] == "dropped" for h in k.held.get(k.version.get(w), ())) for k in stories for w, t in k.sure.items())
            self.judge("L3", "a clear counts more objects than there can be", c["count"] <= most or "ballast" in self.pool["words"], c, most=most)
            if not meets(self.trouble, c["s"], c["e"]):
                self.judge("L3", "a clear counts fewer objects than it took", c["count"] >= least, c, least=least)

    def check_calls(self):
        stalls, once = D(list), set()
        for c in self.calls:
            if c["op"] == "stall":
                stalls[c["c"]].append((c["s"], c["e"]))
        for c in self.calls:
            if "to" not in c or (c["c"], c["s"], c["r"]) in once:
                continue
            once.add((c["c"], c["s"], c["r"]))
            late = c["e"] - c["s"] - c["to"]
            self.judge("B4/G8", "a call ended late", late <= 0.05 or meets(stalls[c["c"]] + self.paused[f"client{c['c']}"], c["s"], c["e"]), c, late=late)
            self.judge("A1/F6", f"{c['r']} with no damage and a sound token", c["r"] not in ("Corrupt", "Denied", "Error") and (c["op"], c["r"]) not in (("put", "Invalid"), ("put", "Miss"))
                       or (c.get("n") or 0) > len(set(self.pool["domain"].values())), c)
            if c["op"] != "view" and not c.get("ff") and c["to"] >= 1 and (c["c"] == 0 or not meets(self.trouble, c["s"], c["e"])) \
                    and (c["to"] >= 3 or not meets(stalls[c["c"]], c["s"] - 1, c["e"] + 1)):
                self.judge("G10", f"a {c['op']} failed with no fault" + " (known: a slow remove)" * ("being removed" in c.get("why", "")), c["r"] not in ("Timeout", "Unavailable"), c)
            if c["op"] != "view" and not c.get("ff") and c["to"] >= 1 and c["c"] > 2:  # The other clients share a node's host.
                self.check_wait(c)
            if c["op"] in ("put", "remove", "clear"):
                for lost, found in self.halts():
                    if lost + 2 < c["s"] and c["e"] < found:  # Until then an owner is still confirmed.
                        self.judge("H1", f"a {c['op']} succeeded in a pool that should have halted", c["r"] not in (True, "ok"), c)

    def check_wait(self, c):
        """With one fault at a time, no call waits or fails later than failures.md says, counted from the fault's beginning."""
        faults = [fault for fault in self.faults if fault[1] <= c["e"] and c["s"] <= fault[2] + 15]
        if len(faults) == 1 and (kind := faults[0][0]) in WAITS and "being removed" not in c.get("why", ""):
            began = faults[0][1]
            if not any(b + 14 > began > a for _, a, b in self.faults):
                past = c["e"] - max(c["s"], began + WAITS[kind] + 3 * (len(self.pool["domain"]) > 32))
                self.judge(ONE_FAULT[kind], f"a {c['op']} waited or failed too long after {kind} began", past < 2 and (past < 0 or c["r"] not in MAYBE or c["e"] < began + WAITS[kind] + 4),
                           c, after=c["e"] - began, lasted=faults[0][2] - began)

    def halts(self):
        """From each wipe of the ledger, until somebody begins to mend it. A restored one may lack nothing."""
        if "halts" not in self.at:
            mends = [n.get("began", n["t"]) for n in self.notes if n["what"] == "recover" or (n["what"], n.get("how")) == ("ledger", "own")]
            self.at["halts"] = [(n["t"], min((t for t in mends if t > n["t"]), default=INF)) for n in self.notes if (n["what"], n.get("how")) == ("ledger", "wipe")]
        return self.at["halts"]

    def check_quota(self):
        total, count, recent = 0, collections.Counter(), collections.deque()
        for t, v, by, size, most, evicted in sorted(self.charges, key=lambda x: (x[0], -x[2])) if not self.pool["full"] else ():
            recent.append((t, total))
            while recent[0][0] < t - 1:
                recent.popleft()
            if evicted:
                peak = max(bytes for _, bytes in recent)
                self.judge("Q2", "evicted, though under its quota for the last second", peak > self.at["quota"]["size"], k=evicted, s=t, peak=peak)
            total += size * (min(count[v] + by, most) - min(count[v], most))
            count[v] += by

    def check_end(self):
        for x in self.events:
            if x["event"] == "evicted" and not self.resizing(x["node"], x["monotonic"]):
                self.judge("G11/G22", "a repair, a drain or a prefetch evicted", x["cause"] != "repair", k=x["key"], s=x["monotonic"], node=x["node"])
        for n in (n for n in self.notes if n["what"] == "recover"):
            alone = self.faults_at(n["began"] - 12, n["t"]) in ([], ["halt"]) or set(self.faults_at(n["began"] - 12, n["t"])) <= {"halt", "wipe", "restore"}
            if alone and not n["order"] and "unproved" not in n["said"]:
                self.judge("H3", "recover failed, or took over 25 s, with no other fault", n["code"] == 0 and n["t"] - n["began"] < 25, n)
        for key in self.at.get("ballast", {}).get("lost", ()):  # It was put before the faults, and nothing ends it.
            held = [h for each in self.holdings(key).values() for h in each]
            self.judge("G10", "ballast is lost, though not only to crashes", self.pool["full"] or all(h[3] == "lost" and h[2] < self.at["calm"]["t"] or h[3] == "dropped" and meets(
                self.drains[h[0]] + self.resizes[h[0]], h[2] - 5, h[2]) for h in held), k=key, held=held)
        self.judged["G10"] += self.at.get("ballast", {}).get("count", 0)
        self.judge("harness", "the run did not finish", "emptied" in self.at)
        if status := self.at.get("final", {}).get("status"):
            self.judge("G10", "the pool does not serve after the faults", status["serving"], awaited=status.get("awaited"))
            self.judge("G10", "a node is not up after the faults", sum(n["up"] and not n["draining"] for n in status["nodes"]) == len(self.pool["domain"]))
            self.judge("G11", "under_replicated stays above 0", self.pool["full"] or not any(m["under_replicated"] for m in status["metas"]), count=sum(m["under_replicated"] for m in status["metas"]))
            for each in status["namespaces"]:
                if each["name"] == self.at.get("quota", {}).get("ns"):
                    self.judge("Q5", "the quota is gone", each["quota"] == self.at["quota"]["size"], each)
                    self.judge("Q3", "a namespace stays over its quota", not each["quota"] or each["memory_bytes"] <= each["quota"] * 65 / 64, each)
        for node in (n for n in self.at.get("emptied", {}).get("status", {}).get("nodes", []) if n["up"]):  # An address that was left keeps its last figures.
            self.judge("G12", "replicas are held after every namespace was cleared", not node["replicas"] and node["used"] <= 2 * node["relay_bytes"],
                       **{k: node[k] for k in ("address", "replicas", "used", "relay_bytes")})


def story(folder, key, low=0, high=INF):
    calls, events, notes = load(folder)
    rows = [(c["s"], f"..{c['e']:.3f} c{c['c']} {c['op']} -> {c['r']} " + " ".join(f"{k}={c[k]}" for k in ("w", "size", "need", "n", "ttl", "v", "named", "holders", "span", "tiers", "pinned", "reason", "to", "ff", "why") if c.get(k) or k == "span" and k in c))
            for c in calls if c["k"] == key or c["op"] == "clear" and key.startswith(c["k"])]
    rows += [(x["monotonic"], f"    LOG {x['node']} {x['event']} {x['version'][-6:]} {x.get('cause', '')}") for x in events if x["key"] == key]
    rows += [(n["t"], "  ## " + " ".join(str(v) for k, v in n.items() if k in ("what", "kind", "name", "names", "by", "how", "memory", "code", "order", "began")))
             for n in notes[1:] if n["what"] != "links" and not (n["what"] in ("fault", "healed") and all(type(name) is str for name in n["names"]))]
    for t, text in sorted(rows):
        if float(low) <= t <= float(high):
            print(f"{t:.3f}", re.sub(r"\b[0-9a-f]{26}([0-9a-f]{6})|10\.78\.0\.1(\d):7410", lambda m: m[1] or "node" + m[2], text))


def main():
    if "--key" in sys.argv:
        return story(sys.argv[1], *sys.argv[3:])
    failed = False
    for folder in (word for word in sys.argv[1:] if word[0] != "-"):
        check = Check(*load(folder))
        print(f"== {folder} {' '.join(check.pool['words'])}: {len(check.calls)} answers, {sum(check.judged.values())} cases")
        for (promise, symptom), cases in sorted(check.broken.items()):
            failed, cases = True, sorted(cases, key=lambda c: c.get("s", 0))
            print(f"{promise}: {symptom}: {len(cases)}, from {cases[0].get('s')} to {cases[-1].get('s')}")
            for case in cases[:20 if "-v" in sys.argv else 1]:
                print("     ", json.dumps(case)[:420])
        made = {(c["c"], c["s"]): c["op"] for c in check.calls if "to" in c or c["op"] == "list"}
        faults = [n["kind"] for n in check.notes if n["what"] == "fault" and n["names"] not in (["drain"], ["ledger"]) and n["kind"] not in ("wipe", "restore", "unmounted")]
        faults += [n.get("how", "replace") for n in check.notes if n["what"] in ("ledger", "replace")]
        Path(folder, "verdict.json").write_text(json.dumps(
            {"words": check.pool["words"], "calls": collections.Counter(made.values()), "faults": collections.Counter(faults), "judged": check.judged, "broken": [[*what, cases] for what, cases in check.broken.items()]}))
    sys.exit(failed)


if __name__ == "__main__":
    main()
